"""Measures the memory of a command."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import Cluster  # noqa: E402


def tmpfs(c: Cluster, name: str, size: str) -> Path:
    folder = c.work / name
    folder.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={size},nr_inodes=0", "memory", folder])
    c.undo.callback(subprocess.call, ["umount", "-lq", folder])
    return folder


def peak_megabytes(c: Cluster, *args: object, **env: str) -> int:
    """Runs a command at s0, which must succeed, and returns its largest resident size."""
    process = subprocess.Popen(c.mesh.command(0, [c.program, "--profile", c.admin, *args]), env={**os.environ, **env})
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"{args[0]} ended with status {status}"
    return int(usage.ru_maxrss) * 1024 // 1_000_000
