"""A site confirms that a bucket keeps versions, which reaches only a third site. It is rebuilt while that is away, and gets an upload.
CONTROL: the third site stays."""
import sys; sys.dont_write_bytecode = True
from disks import *
from signed import Client

SETTING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

with cluster(sites=3, trash="168h") as c:
    s3 = Client(c)

    def has(site: int, key: str) -> bool:
        return s3.ask(site, "HEAD", f"/vault/{key}").status == 200

    assert s3.ask(0, "PUT", "/vault").status == s3.ask(0, "PUT", "/vault/first", b"old").status == 200
    until("s1 has the bucket", lambda: has(1, "first"))
    c.kill_site(1)
    assert s3.ask(0, "PUT", "/vault", SETTING, "versioning=").status == s3.ask(0, "PUT", "/vault/second").status == 200
    until("s2 has the setting", lambda: has(2, "second"))
    c.kill_site(0, wipe=True)
    if not CONTROL:
        c.kill_site(2)
    c.start_site(1)
    c.start_site(0)
    until("s0 has the bucket back", lambda: "vault" in c.call(0, "bucket", "list").out)
    until("s0 takes the upload", lambda: s3.ask(0, "PUT", "/vault/first", b"new").status == 200)
    if not CONTROL:
        c.start_site(2)
    until("s0 has the setting back", lambda: has(0, "second"))
    versions = s3.ask(0, "GET", "/vault", query="versions=").text.count("<Key>first</Key>")
    verdict(versions == 2, f"the key has {versions} of its 2 versions")
