#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Two releases of an application, as reproducible images: all their files have one fixed time. Needs squashfs-tools.
release() {
	mkdir -p "build/$1" "app/$1" && echo "version $1" >"build/$1/VERSION" && head -c 100000 /dev/urandom >"build/$1/program"
	mksquashfs "build/$1" "$1.img" -quiet -no-progress -all-time "$2" >/dev/null && mount -o loop,ro "$1.img" "app/$1" || setup "no squashfs"
	undo "umount -l '$W/app/$1'"
}
release 1.0 1700000000
save "$W/app" >/dev/null || setup "no first backup"
control && release 1.1 1700000001 || release 1.1 1700000000
id=$(save "$W/app") || right "the second backup exits $?"
meshvault restore -q --verify "$id:$W/app" --target out || setup "no restore"
diff -r app out && right "both releases come back as they were"
wrong "backup and restore exit 0, but the new 1.1/VERSION comes back as '$(cat out/1.1/VERSION)'; its files were never read"
