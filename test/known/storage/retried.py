"""A backup that misses the answer to its commit."""
import json
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disks import Cluster, Reply


def delays() -> Iterator[int]:
    """Yields ever longer delays for the link, in milliseconds, since a slow machine cuts the link late."""
    yield from (1000, 2000, 4000, 8000)
    raise RuntimeError("the answer was never lost")


def backup_missing_its_answer(c: Cluster, tree: Path, delay: int, meanwhile: Callable[[str], None]) -> Reply | None:
    """Backs up at s0, and cuts the link while the commit's answer is on it. Calls meanwhile with the snapshot's ID during the cut.

    Returns None if the answer got through."""
    c.mesh.set_direction(0, 1, delay_ms=delay)
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(c.call, 1, "backup", tree, "--host", "web", "--retry-for", "5m", site=0, cache="web", timeout=600)
        while not (listed := c.listed(0)):
            if backup.done() and backup.result().rc:
                raise RuntimeError(f"the backup has failed too soon: {backup.result().err}")
        c.mesh.partition(0, 1)
        meanwhile(listed.pop())
        if backup.done():
            return None
        c.mesh.set_direction(0, 1)
        c.mesh.heal(0, 1)
        if backup.result().rc < 0:
            raise TimeoutError("the backup did not end")
        return backup.result()


def confirmed(reply: Reply) -> str:
    """Returns the ID of the snapshot that a backup has confirmed, or an empty string."""
    return str(json.loads(reply.out.splitlines()[-1])["id"]) if reply.rc in (0, 3, 4) else ""
