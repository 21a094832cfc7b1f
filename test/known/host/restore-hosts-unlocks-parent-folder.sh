#!/usr/bin/env bash
# A job saves a locked folder, and a later one a folder inside it. Control: the later one saves a folder elsewhere.
. "$(dirname "$0")/host.bash"

disk "$W/top"
mkdir -p top/vault/inbox top/other
echo text | tee top/vault/deed top/vault/inbox/letter >top/other/note
chattr +i top/vault || setup "no chattr"
save top/vault >/dev/null || setup "the first backup failed"
later=top/vault/inbox
control && later=top/other
save "$later" >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target top/out --verify >said 2>&1 || setup "the restore failed"
flags=$(lsattr -d "top/out/web/default$W/top/vault" | cut -d' ' -f1)
[[ $flags = *i* ]] && right "the folder is immutable again"
wrong "the folder was immutable during both backups, and is restored as $flags, with exit 0"
