#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p srv disk/shop && ln -s ../disk srv/data && echo a >srv/a && echo page >disk/shop/page && echo secret >disk/shop/key
sources=("$W/srv" "$W/srv/data/shop")
control && sources=("$W/srv/data/shop")
id=$(save "${sources[@]}" --exclude "$W/srv/data/shop/key") || right "the backup exits $?"
meshvault ls "$id" >list && grep -q /shop/page list || setup "the source was not saved"
grep -q /shop/key list && wrong "the file that --exclude names is in the snapshot, with exit 0"
right "the file is left out"
