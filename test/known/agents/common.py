"""Hosts with agents, for the scripts of this folder."""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import until  # noqa: E402


class Host:
    """An enrolled host at a site, with its own profile, hooks, cache, state and temporary folder."""

    def __init__(self, c, name, site=0, at=None):
        self.c, self.name, self.at = c, name, site if at is None else at
        self.dir = c.work / f"host-{name}"
        self.hooks, self.tmp, self.profile = self.dir / "hooks", self.dir / "tmp", self.dir / "host.profile"
        self.state, self.cache, self.log = self.dir / "state", self.dir / "cache", self.dir / "agent.log"
        for folder in (self.hooks, self.tmp):
            folder.mkdir(parents=True)
        c.must(site, "host", "add", name, "--out", self.profile)
        self.process = None

    def hook(self, name, script):
        (self.hooks / name).write_text("#!/bin/sh\n" + script + "\n")
        (self.hooks / name).chmod(0o755)

    def start(self, *args, wait=True, **env):
        env = {**os.environ, "MESHVAULT_PROFILE": str(self.profile), "XDG_STATE_HOME": str(self.state),
               "XDG_CACHE_HOME": str(self.cache), "TMPDIR": str(self.tmp), **{k: str(v) for k, v in env.items()}}
        ready = self.said().count("is ready")
        with open(self.log, "a") as log:
            self.process = self.c.mesh.spawn(self.at, [self.c.program, "agent", "--hooks", self.hooks, *args], env=env,
                                             stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/")
        if wait:
            until(f"the agent of {self.name} is ready", lambda: self.said().count("is ready") > ready, 60)
        return self

    def stop(self, sig=signal.SIGTERM):
        self.c.mesh.stop(self.process, sig)

    def said(self):
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def run_processes(self):
        """The IDs of the agent's children."""
        tasks = Path(f"/proc/{self.process.pid}/task")
        return [int(pid) for task in tasks.iterdir() for pid in (task / "children").read_text().split()]

    def call(self, *args, **more):
        return self.c.call(self.at, *args, **{"profile": self.profile, "site": None, "cache": self.name, **more})


def job_set(c, name, hosts, *args, site=0):
    return c.must(site, "job", "set", name, "--host", hosts, *args)
