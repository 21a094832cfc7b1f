"""A site whose nodes each have a network namespace, on one bridge, and the faults of one node.

    lossy:PERCENT    the node loses so many of its packets, each way
    large:BYTES      it loses the packets that are larger
    all-large:BYTES  every node loses those that other nodes send
    no-calls         it can open no connection
    disk:MS          each of its syncs takes so much longer
    slow:MS          it stands still for so long, runs for 20 ms, and so on
    killed           it is killed, and started again at the end
    stopped          the same, by SIGTERM
    paused           it stands still
    silent           it loses every packet
    cut              it loses those to and from the other nodes, and hosts still reach it
    congested:MBIT   no fault: every port of the bridge has that rate and a short queue
    none             no fault
"""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any


def sh(command: str, text: str | None = None) -> None:
    subprocess.run(command.split(), check=True, input=text, text=True)


class Site:
    def __init__(self, program: str, nodes: int, mtu: int, undo: contextlib.ExitStack) -> None:
        self.program, self.undo = program, undo
        self.work = Path(undo.enter_context(tempfile.TemporaryDirectory(prefix="grey-")))
        self.hub = f"grey-{secrets.token_hex(4)}"
        self.spaces = [f"{self.hub}-{i}" for i in range(nodes)]
        for space in [self.hub, *self.spaces]:
            sh(f"ip netns add {space}")
            undo.callback(sh, f"ip netns delete {space}")
            sh(f"ip -n {space} link set lo up")
        sh(f"ip -n {self.hub} link add hub up mtu {mtu} gso_max_segs 1 type bridge")
        sh(f"ip -n {self.hub} addr add 10.9.0.254/24 dev hub")
        for i, space in enumerate(self.spaces):
            sh(f"ip -n {self.hub} link add port{i} mtu {mtu} gso_max_segs 1 type veth peer name lan mtu {mtu} gso_max_segs 1 netns {space}")
            sh(f"ip -n {self.hub} link set port{i} master hub up")
            sh(f"ip -n {space} addr add 10.9.0.{i + 1}/24 dev lan")
            sh(f"ip -n {space} link set lan up")
        (self.work / "mesh.toml").write_text(f'[[site]]\nname = "s"\nnodes = {json.dumps([f"10.9.0.{i + 1}:7401" for i in range(nodes)])}\n')
        self.call("admin", "init", self.work / "mesh.toml", "--out", self.work / "kit").check_returncode()
        for config in self.work.glob("kit/nodes/*/node.toml"):
            config.write_text(config.read_text() + '\n[s3]\ndomains = ["localhost"]\n')
        self.nodes = [self.start(i) for i in range(nodes)]
        while not self.status().get("healthy"):
            time.sleep(0.2)

    def start(self, i: int) -> subprocess.Popen[bytes]:
        with open(self.work / f"s-{i + 1}.log", "a") as log:
            node = subprocess.Popen(["nsenter", f"--net=/run/netns/{self.spaces[i]}", self.program, "serve", "--data", self.work / f"data{i}",
                                     "--config", self.work / f"kit/nodes/s-{i + 1}/node.toml"], stdout=log, stderr=log)
        self.undo.callback(node.wait)
        self.undo.callback(node.kill)
        return node

    def call(self, cache: str, *args: object) -> subprocess.CompletedProcess[str]:
        env = {**os.environ, "XDG_CACHE_HOME": str(self.work / "cache" / cache), "MESHVAULT_PROFILE": str(self.work / "kit/admin.profile")}
        return subprocess.run(["timeout", "-s", "KILL", "60", "nsenter", f"--net=/run/netns/{self.hub}", self.program, "--json", *map(str, args)],
                              env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.call("admin", "status").stdout or "{}"))

    def choose(self, victim: str) -> int:
        return (int(self.status()["leader"].split("-")[1]) - (victim == "leader")) % len(self.nodes)

    def await_health(self) -> float:
        """Returns how long that took, or about 90 s."""
        began = time.monotonic()
        while not self.status().get("healthy") and time.monotonic() < began + 90:
            time.sleep(0.1)
        return time.monotonic() - began

    @contextlib.contextmanager
    def dropping(self, i: int, inward: str, outward: str) -> Iterator[None]:
        """Packets are dropped on the bridge, since a sender's kernel would know of its own firewall."""
        rules = (f'oifname "port{i}" {inward} drop\n' if inward else "") + (f'iifname "port{i}" {outward} drop\n' if outward else "")
        chains = "".join(f"chain {hook} {{\ntype filter hook {hook} priority 0;\n{rules}}}\n" for hook in ("input", "forward", "output"))
        sh(f"ip netns exec {self.hub} nft -f -", f"table bridge t{i} {{\n{chains}}}\n")
        yield
        sh(f"ip netns exec {self.hub} nft delete table bridge t{i}")

    def suffer(self, fault: str, i: int, seconds: float) -> None:
        kind, _, amount = fault.partition(":")
        end = time.monotonic() + seconds
        with contextlib.ExitStack() as heal:
            if kind in ("lossy", "large"):
                match = f"meta protocol ip numgen random mod 100 < {amount}" if kind == "lossy" else f"ip length > {amount}"
                heal.enter_context(self.dropping(i, match, match))
            elif kind == "all-large":
                for node in range(len(self.nodes)):
                    heal.enter_context(self.dropping(node, f"ip saddr != 10.9.0.254 ip length > {amount}", ""))
            elif kind == "silent":
                heal.enter_context(self.dropping(i, "meta protocol ip", "meta protocol ip"))
            elif kind == "cut":
                heal.enter_context(self.dropping(i, "ip saddr != 10.9.0.254", "ip daddr != 10.9.0.254"))
            elif kind == "paused":
                self.nodes[i].send_signal(signal.SIGSTOP)
                heal.callback(self.nodes[i].send_signal, signal.SIGCONT)
            elif kind in ("killed", "stopped"):
                self.nodes[i].send_signal(signal.SIGKILL if kind == "killed" else signal.SIGTERM)
                heal.callback(self.start, i)
                heal.callback(self.nodes[i].wait)
            elif kind == "no-calls":
                heal.enter_context(self.dropping(i, "", "tcp flags & (syn|ack) == syn"))
            elif kind == "disk":
                tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-p", str(self.nodes[i].pid), "-e", "trace=fsync,fdatasync",
                                           "-e", f"inject=fsync,fdatasync:delay_exit={amount}ms"])
                heal.callback(tracer.wait)
                heal.callback(tracer.terminate)
            elif kind == "slow":
                while time.monotonic() < end:
                    for sig, pause in (signal.SIGSTOP, int(amount) / 1000), (signal.SIGCONT, 0.02):
                        self.nodes[i].send_signal(sig)
                        time.sleep(pause)
            elif kind == "congested":
                for node in range(len(self.nodes)):
                    sh(f"tc -n {self.hub} qdisc add dev port{node} root tbf rate {amount}mbit burst 32k limit 128k")
            elif kind != "none":
                raise ValueError(f"there is no fault {kind}")
            time.sleep(max(0, end - time.monotonic()))
