#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The terminal of "dump | meshvault backup" hangs up half way, which signals the whole pipeline. CONTROL: the signal is SIGTERM.
echo whole | meshvault backup --stdin --stdin-filename db.sql >first.log 2>&1 || setup "no backup: $(cat first.log)"
python3 - "$MESHVAULT" "$(control && echo SIGTERM || echo SIGHUP)" <<'PY' || setup "no pipeline"
import os, signal, subprocess, sys, time
signal.signal(signal.SIGHUP, signal.SIG_DFL)
dump = subprocess.Popen(["sh", "-c", "echo half; exec sleep 30"], stdout=subprocess.PIPE)
backup = subprocess.Popen([sys.argv[1], *"backup --stdin --stdin-filename db.sql".split()], stdin=dump.stdout)
time.sleep(2)
backup.send_signal(signal.Signals[sys.argv[2]])
time.sleep(.1)  # A dump takes a moment to end.
dump.send_signal(signal.Signals[sys.argv[2]])
print("the backup exits", backup.wait(20))
PY
got=$(meshvault dump latest /db.sql) || setup "no dump"
[ "$got" = whole ] && right "the interrupted backup saved nothing"
wrong "the interrupted backup is confirmed, and latest is half a dump"
