"""A file is edited in place while `aws s3 sync` uploads it. The next sync must send it again. The control edits it after the upload."""
import os
import subprocess
import time
import re
import sys; sys.dont_write_bytecode = True
from common import *
from buckets import Buckets

with cluster(sites=1) as c:
    enter(c)
    b, command = Buckets(c), ["aws", "--endpoint-url", f"https://{c.address(0, 0)}"]
    files, restored = c.work / "files", c.work / "restored"
    files.mkdir()
    (files / "ledger.db").write_bytes(os.urandom(40 * MiB))
    os.utime(files / "ledger.db", (time.time() - 3600,) * 2)
    b.put(0, "/files")

    def aws(*args: object) -> str:
        return subprocess.check_output([*command, *map(str, args)], env=aws_environment(b), text=True, timeout=300)

    def edit() -> None:
        with open(files / "ledger.db", "r+b") as file:
            file.write(b"a new first page")

    def first_part_is_in() -> bool:
        uploads = re.findall(r"<UploadId>(.*?)</UploadId>", b.must(0, "GET", "/files", query={"uploads": ""})[0].decode())
        return any(b"<PartNumber>1<" in b.must(0, "GET", "/files/ledger.db", query={"uploadId": upload})[0] for upload in uploads)

    # The limit only stands for a file that is large enough to take ten seconds.
    (c.work / "slow").write_text("[default]\ns3 =\n  max_bandwidth = 4MB/s\n  max_concurrent_requests = 1\n")
    first = subprocess.Popen([*command, "s3", "sync", "--quiet", files, "s3://files"],
                             env={**aws_environment(b), "AWS_CONFIG_FILE": str(c.work / "slow")})
    c.undo.callback(first.kill)
    if not CONTROL:
        until("the first part is stored", first_part_is_in)
        time.sleep(1.5)
        edit()
    assert first.wait(200) == 0
    time.sleep(2)
    if CONTROL:
        edit()
    sent = [aws("s3", "sync", "--no-progress", files, "s3://files").count("upload:") for night in range(2)]
    aws("s3", "sync", "s3://files", restored)
    same = identical(files, restored)
    verdict(same, f"two later syncs of the quiet file sent {sent} files and exited 0; the restored file {'has' if same else 'lacks'} the edit")
