#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repository RESTIC_PASSWORD=secret RESTIC_CACHE_DIR=$W/restic-cache
disk "$W/disk"
mkdir shop disk/scratch && echo x >shop/orders
control || chattr +d disk/scratch || setup "no chattr"
restic -q init && restic -q backup --host web "$W/shop" && TMPDIR=$W/disk/scratch "$MESHVAULT_CHECKOUT/examples/import-restic" || setup "no import"
meshvault restore -q "latest:$W/shop" --host web --target disk/restored && flags=$(lsattr disk/restored/orders) || setup "no restore"
[[ ${flags%% *} == *d* ]] && wrong "the restored file is marked as not to be dumped, which it never was: $flags"
right "the restored file has no flag of the scratch folder"
