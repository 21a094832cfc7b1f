#!/usr/bin/env bash
. "$(dirname "$0")/../lib/case.bash"

# In a root of its own, restic saves "." in /data, whose only entry is called data too. CONTROL: it saves /data.
import=$(realpath "$(dirname "$0")/../../../examples/import-restic")
restic=$(command -v restic) || setup "it needs restic"
mkdir -p "$W/root/data/data" "$W/root/tmp"
echo text >"$W/root/data/data/file"
{ echo "$restic" && ldd "$restic" | grep -o '/[^ ]*'; } | xargs cp --dereference --parents --target-directory "$W/root"
export RESTIC_REPOSITORY=$W/root/repository RESTIC_PASSWORD=secret
source=.
if control; then source=/data; fi
restic -q init || setup "restic made no repository"
TMPDIR=/tmp unshare --root "$W/root" --wd /data "$restic" -q --no-cache --repo /repository backup "$source" --host web || setup "restic saved nothing"

"$import" --named-as dot || right "the snapshot is refused"
meshvault dump latest /data/data/file --host web >/dev/null || wrong "the file is copied as $(meshvault ls latest --host web 2>/dev/null | tail -1)"
right "the file is /data/data/file"
