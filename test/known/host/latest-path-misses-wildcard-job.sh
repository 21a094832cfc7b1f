#!/usr/bin/env bash
# One job saves /home/*, and a later one only a mailbox in it. `restore latest:/home` must not give just the mailbox in silence.
# The control names /home in place of /home/*.
. "$(dirname "$0")/host.bash"

mkdir -p home/ann/mail home/bob
echo letter >home/ann/mail/inbox && echo thesis >home/ann/thesis && echo ledger >home/bob/ledger
all="$W/home/*"
control && all=$W/home
cat >backup.toml <<END
host = "web"
[[job]]
name = "home"
paths = ["$all"]
[[job]]
name = "mail"
paths = ["$W/home/ann/mail"]
END
meshvault backup -q --config backup.toml || setup "the backups failed"

meshvault restore "latest:$W/home" --host web --target out 2>err
code=$?
cat err >&2
diff -r home out >&2 && right "all of the homes are back"
{ [ $code != 0 ] || grep -q warning err; } && right "the restore says that another job has more"
wrong "exit 0 and no warning, with $(find out -type f | wc -l) of 3 files"
