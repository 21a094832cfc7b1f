#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A small machine in a chroot, whose /etc has been backed up.
mkdir -p machine/{etc,home/ann,bin} && echo a >machine/etc/a && echo b >machine/etc/b && echo thesis >machine/home/ann/thesis
cp "$MESHVAULT" machine/bin/meshvault && cp "$MESHVAULT_PROFILE" machine/etc/profile || setup "no machine"
for library in $(ldd "$MESHVAULT" 2>/dev/null | grep -o '/[^ ]*'); do cp --parents "$library" machine; done
inside() { MESHVAULT_PROFILE=/etc/profile XDG_CACHE_HOME=/cache chroot "$W/machine" /bin/meshvault "$@"; }
id=$(inside backup -q --json --host web /etc | jq -er .id) || setup "no backup"
what=$id:/etc
control && what=$id
inside restore -q "$what" --target / --delete
code=$?
[ -e machine/home/ann/thesis ] && right "restore exits $code, and has deleted nothing in /"
wrong "restore exits $code, and has deleted /home, /bin and /etc; / now holds $(ls machine | xargs)"
