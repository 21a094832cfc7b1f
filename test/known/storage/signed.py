"""Requests to the buckets of the host db, with queries and headers."""
import hashlib
import hmac
import json
import sys
import tempfile
import time
from typing import NamedTuple

from disks import Cluster

# This runs in a site's namespace. A broken connection has the status 0.
SEND = """
import http.client, json, ssl, sys
address, ca, method, path, headers, body = json.load(sys.stdin)
connection = http.client.HTTPSConnection(address, context=ssl.create_default_context(cadata=ca), timeout=600)
try:
    connection.request(method, path, open(body, "rb").read(), headers)
    reply = connection.getresponse()
    print(json.dumps([reply.status, {k.lower(): v for k, v in reply.getheaders()}, reply.read().decode(errors="replace")]))
except (OSError, http.client.HTTPException) as error:
    print(json.dumps([0, {}, repr(error)]))
"""


class Answer(NamedTuple):
    status: int
    headers: dict[str, str]
    text: str


class Client:
    def __init__(self, c: Cluster) -> None:
        self.c, self.key = c, c.must(0, "bucket", "key", "--host", "db")

    def ask(self, site: int, method: str, path: str, data: bytes = b"", query: str = "", **amz: str) -> Answer:
        now, address = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), self.c.address(site, 0)
        headers = {"host": address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        headers = dict(sorted([*headers.items(), *(("x-amz-" + k.replace("_", "-"), v) for k, v in amz.items())]))
        scope, names = f"{now[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
        request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
        signature = ("AWS4" + self.key["secret_key"]).encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={self.key['access_key']}/{scope}, "
                                    f"SignedHeaders={names}, Signature={signature.hex()}")
        with tempfile.NamedTemporaryFile(dir=self.c.work) as body:
            body.write(data)
            body.flush()
            order = json.dumps([address, self.key["ca"], method, f"{path}?{query}", headers, body.name])
            return Answer(*json.loads(self.c.mesh.run(site, [sys.executable, "-c", SEND], input=order)))
