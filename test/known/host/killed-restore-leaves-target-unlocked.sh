#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

memory "$W/src"
touch src/{1..50000} && chown -R 65534:65534 src && chmod 555 src && id=$(save "$W/src") || setup "no backup"
as_nobody version >/dev/null
if ! control; then
	MESHVAULT_PROFILE=$W/nobody/profile XDG_CACHE_HOME=$W/nobody/cache setpriv --reuid 65534 --regid 65534 --clear-groups nobody/meshvault restore -q "$id:$W/src" --target nobody/out &
	until [ -e nobody/out/1 ] || ! kill -0 $!; do sleep .01; done
	kill -KILL $! || setup "the restore was over too soon"
	wait $!
fi
as_nobody restore -q "$id:$W/src" --target nobody/out || setup "no restore"
mode=$(stat -c %a nobody/out)
[ "$mode" = 555 ] && right "the target has the folder's mode"
wrong "the target has mode $mode in place of 555"
