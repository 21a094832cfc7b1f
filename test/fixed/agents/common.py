"""Hosts with agents, for the scripts of this folder."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import Cluster, Reply, until  # noqa: E402


class Host:
    """An enrolled host at a site, with its own profile, hooks, cache, state and temporary folder."""

    def __init__(self, c: Cluster, name: str, site: int = 0, at: int | None = None) -> None:
        self.c, self.name, self.at = c, name, site if at is None else at
        self.dir = c.work / f"host-{name}"
        self.hooks, self.tmp, self.profile = self.dir / "hooks", self.dir / "tmp", self.dir / "host.profile"
        self.state, self.cache, self.log = self.dir / "state", self.dir / "cache", self.dir / "agent.log"
        for folder in (self.hooks, self.tmp):
            folder.mkdir(parents=True)
        c.must(site, "host", "add", name, "--out", self.profile)

    def hook(self, name: str, script: str) -> None:
        (self.hooks / name).write_text("#!/bin/sh\n" + script + "\n")
        (self.hooks / name).chmod(0o755)

    def start(self, program: str = "") -> "Host":
        env = {**os.environ, "MESHVAULT_PROFILE": str(self.profile), "XDG_STATE_HOME": str(self.state),
               "XDG_CACHE_HOME": str(self.cache), "TMPDIR": str(self.tmp)}
        ready = self.said().count("is ready")
        with open(self.log, "a") as log:
            self.process = self.c.mesh.spawn(self.at, [program or self.c.program, "agent", "--hooks", self.hooks], env=env,
                                             stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/")
        until(f"the agent of {self.name} is ready", lambda: self.said().count("is ready") > ready, 60)
        return self

    def run(self, job: str) -> Reply:
        return self.c.call(0, "job", "run", job, "--host", self.name, "--wait", as_json=False)

    def said(self) -> str:
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def run_processes(self) -> list[int]:
        """The IDs of the agent's children."""
        tasks = Path(f"/proc/{self.process.pid}/task")
        return [int(pid) for task in tasks.iterdir() for pid in (task / "children").read_text().split()]


def job_set(c: Cluster, name: str, hosts: str, *args: object) -> None:
    c.must(0, "job", "set", name, "--host", hosts, *args)


def mount_disk(c: Cluster, image: Path, at: Path, *options: str) -> None:
    """Mounts an ext4 image, which is made if it is new."""
    if not image.exists():
        subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True, stdout=subprocess.DEVNULL)
    at.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-o", ",".join(["loop", *options]), image, at], check=True)
    c.undo.callback(subprocess.call, ["umount", "-lq", at])
