#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# "meshvault backup 2>&1 | tee log" is interrupted as Ctrl-C does it, which also ends tee. The script
# after says what it does, and then starts the database again. CONTROL: tee ignores the interruption.
mkdir data && head -c 30M /dev/urandom >data/table
cat >backup.toml <<'END'
host = "web"
limit-upload = "1M"
before = "touch stopped"
paths = ["data"]
after = "sleep 1; echo starting the database; rm stopped"
END
python3 - "$(control && echo tee -i || echo tee)" <<'END' || setup "no backup was interrupted"
import os, signal, subprocess, sys, time
signal.signal(signal.SIGINT, signal.default_int_handler)
backup = subprocess.Popen(["meshvault", "backup", "--config", "backup.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, process_group=0)
tee = subprocess.Popen([*sys.argv[1].split(), "log"], stdin=backup.stdout, process_group=backup.pid)
backup.stdout.close()
while not os.path.exists("stopped") and backup.poll() is None:
    time.sleep(.1)
time.sleep(1)
os.killpg(backup.pid, signal.SIGINT)
tee.wait(60)
sys.exit(backup.wait(60) != 130)
END
[ -e stopped ] || right "after has started the database again"
wrong "after died at its first line of output, so the database stays stopped, and nothing says so"
