"""A mesh's only site loses all that it stores of a bucket, the list of its keys included. CONTROL: the rot strikes one node, so parity mends it."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1) as c:
    key = c.must(0, "bucket", "key", "--host", "db")
    (c.work / "ca.pem").write_text(key["ca"])

    def works(method: str, path: str, body: str = "") -> bool:
        return c.mesh.run(0, [
            "curl", "-q", "-s", "-m", "10", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "--cacert", c.work / "ca.pem",
            "--aws-sigv4", f"aws:amz:{key['region']}:s3", "-u", f"{key['access_key']}:{key['secret_key']}",
            "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method, "-d", body, f"https://{c.address(0, 0)}/backups{path}",
        ], check=False).startswith("2")

    until("the bucket is made", lambda: works("PUT", ""), 20)
    until("it takes an object", lambda: works("PUT", "/object", "old"), 20)
    until("a restore point has that", lambda: c.ask(0, "bucket", "points", "backups", "--host", "db"))
    c.kill_site(0)
    for node in [0] if CONTROL else c.nodes:
        for volume in volumes(c.data(0, node) / "shards"):
            volume.write_bytes(bytes(volume.stat().st_size))
    c.start_site(0)
    until("the site has checked its data", lambda: c.call(0, "check", "--read-data").out)
    mended = within(20, lambda: works("PUT", "/object", "new"))
    verdict(mended, f"the object can be overwritten: {mended}")
