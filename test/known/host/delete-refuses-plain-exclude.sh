#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p srv/app/{cache,lib} && echo text | tee srv/app/cache/page srv/app/lib/code >/dev/null
id=$(save "$W/srv") || setup "no backup"
target=new/srv/app
control && target=new/srv/copy
meshvault restore "$id:$W/srv/app" --target $target --delete --exclude app/cache 2>err || wrong "$(tail -1 err)"
[ -f $target/lib/code ] && [ ! -e $target/cache ] || setup "the pattern meant something else"
right "the folder is restored without its cache"
