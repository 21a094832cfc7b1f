#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job is started from bash at a terminal, and the terminal goes, as when ssh is cut off. The backup
# gets one SIGHUP from bash and one from the kernel. CONTROL: it is sent a single SIGHUP.
mkdir data && head -c 60M /dev/urandom >data/table
cat >backup.toml <<'END'
host = "web"
limit-upload = "1M"
before = "echo $PPID >pid; mv pid stopped"
paths = ["data"]
after = "rm stopped"
END
skipped=$(python3 - <<'END'
import os, pty, select, signal, time
signal.signal(signal.SIGHUP, signal.SIG_DFL)
signal.alarm(110)
skipped = 0
for _ in range(30):
    shell, terminal = pty.fork()
    if shell == 0:
        os.execvpe("bash", ["bash", "--norc", "-i"], {**os.environ, "HISTFILE": "history"})
    os.write(terminal, b"meshvault backup --config backup.toml\n")
    while not os.path.exists("stopped"):
        time.sleep(.1)
    backup = os.pidfd_open(int(open("stopped").read()))
    time.sleep(.5)
    if os.environ.get("CONTROL") == "1":
        signal.pidfd_send_signal(backup, signal.SIGHUP)
        select.select([backup], [], [])
    os.close(terminal)
    os.waitpid(shell, 0)
    select.select([backup], [], [])
    time.sleep(.5)
    if os.path.exists("stopped"):
        skipped += 1
        os.remove("stopped")
print(skipped)
END
) || setup "no backup was interrupted"
[ "$skipped" = 0 ] && right "after has run at each hangup"
wrong "after did not run at $skipped of 30 hangups, so the database stays stopped"
