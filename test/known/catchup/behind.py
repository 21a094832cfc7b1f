"""What the scripts of this folder share, on top of lib/case.py."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

MB = 1_000_000


def blob(folder, size):
    """A folder with one file that does not compress."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "data").write_bytes(os.urandom(size))
    return folder


def long_file_list(folder, size):
    """Empty files whose manifest takes about so many bytes. The attributes only keep the set-up small."""
    for i in range(size // 3100):
        file = folder / f"d{i // 500}" / os.urandom(16).hex()
        file.parent.mkdir(parents=True, exist_ok=True)
        file.touch()
        os.setxattr(file, "user.note", os.urandom(3050))
    return folder


def set_capacity(c, site, capacity):
    for node in c.nodes:
        config = c.config(site, node)
        config.write_text(f'capacity = "{capacity}"\n' + config.read_text())


def free(c, site):
    """In MB of data, at a site of three nodes."""
    return c.status(site)["storage"]["free_bytes"] / 3 / MB


def cut(c, a, b):
    """Cuts a link, and waits until both ends have noticed."""
    def reaches(site, other):
        links = (c.status(site).get("replication") or {}).get("links", [])
        return any(link["site"] == f"s{other}" and link["reachable"] for link in links)

    c.mesh.partition(a, b)
    until("the cut is noticed", lambda: not reaches(a, b) and not reaches(b, a))


def logged(c, site, text):
    return [line for node in c.nodes for line in c.log(site, node).read_text().splitlines() if text in line]
