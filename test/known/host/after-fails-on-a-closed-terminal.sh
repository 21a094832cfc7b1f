#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A backup's terminal is closed, as when ssh is cut off. Another's output is a socket whose reader leaves.
# CONTROL: after prints nothing.
mkdir data
say='echo thawing'
control && say=true
printf 'paths = ["data"]\nbefore = "touch frozen"\nafter = "set -e; %s; rm frozen"\n' "$say" >backup.toml
stuck=
for output in terminal socket; do
	head -c 60M /dev/urandom >data/film
	python3 - $output <<'END' || setup "the backup did not start"
import os, pty, socket, subprocess, sys, time

command = "meshvault backup --host web --config backup.toml --limit-upload 20M".split()
if sys.argv[1] == "terminal":
    pid, reader = pty.fork()
    if not pid:
        os.execvp(command[0], command)
else:
    ours, theirs = socket.socketpair()
    backup = subprocess.Popen(command, stdout=theirs, stderr=theirs)
    pid, reader = backup.pid, ours.detach()
deadline = time.time() + 30
while not os.path.exists("frozen"):
    assert time.time() < deadline
    time.sleep(0.01)
time.sleep(0.3)
os.close(reader)
os.waitpid(pid, 0)
END
	rm frozen 2>/dev/null && stuck="$stuck $output"
done
[ -z "$stuck" ] && right "after ran to its end"
wrong "after ended at its first line of output, on a closed:$stuck"
