"""midway.py FOLDER COMMAND BACKUP... runs the command while the backup is stopped between FOLDER/a and FOLDER/z, and exits as the backup does.

The backup waits to open a file on which this holds a lease, so nothing depends on how fast it is.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path


def lease(path: Path) -> int:
    os.utime(path)  # The backup opens only what has changed.
    file = os.open(path, os.O_RDONLY)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    return file


def is_wanted(file: int) -> bool:
    return fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


def has_open(path: Path) -> bool:
    for link in Path(f"/proc/{backup.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if link.readlink() == path:
                return True
    return False


def until(condition: Callable[[], bool]) -> None:
    while not condition():
        if backup.poll() is not None:
            sys.exit("the backup has ended too soon")
        time.sleep(0.02)


folder = Path(sys.argv[1])
signal.signal(signal.SIGIO, lambda *_: None)
first = lease(folder / "a/gate")
gates = [lease(path) for path in sorted(folder.glob("m-gate-*"))]  # The kernel takes each away after 45 s.
time.sleep(0.1)
backup = subprocess.Popen(sys.argv[3:])
until(lambda: is_wanted(first))
os.close(first)
until(lambda: is_wanted(gates[0]) and not has_open(folder / "a"))
time.sleep(0.3)
backup.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, backup.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
if subprocess.call(["sh", "-ec", sys.argv[2]]):
    backup.kill()
    sys.exit("the command has failed")
time.sleep(0.1)
for gate in gates:
    os.close(gate)
backup.send_signal(signal.SIGCONT)
sys.exit(backup.wait())
