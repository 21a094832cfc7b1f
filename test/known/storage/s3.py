"""Requests to the buckets of the host db."""
import hashlib
import hmac
import json
import sys
import time
from pathlib import Path

from disks import Cluster

# This runs in a site's namespace.
SEND = """
import http.client, json, ssl, sys
address, ca, method, path, headers, body = json.load(sys.stdin)
connection = http.client.HTTPSConnection(address, context=ssl.create_default_context(cadata=ca), timeout=60)
connection.request(method, path, open(body, "rb").read(), headers)
print(connection.getresponse().status)
"""


class Buckets:
    def __init__(self, c: Cluster) -> None:
        self.c, self.key = c, c.must(0, "bucket", "key", "--host", "db")

    def ask(self, site: int, method: str, path: str, body: Path = Path("/dev/null"), node: int = 0) -> int:
        """Returns the status."""
        now, address = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), self.c.address(site, node)
        headers = {"host": address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        scope, names = f"{now[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
        request = "\n".join([method, path, "", *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
        signature = ("AWS4" + self.key["secret_key"]).encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={self.key['access_key']}/{scope}, "
                                    f"SignedHeaders={names}, Signature={signature.hex()}")
        order = json.dumps([address, self.key["ca"], method, path, headers, str(body)])
        return int(self.c.mesh.run(site, [sys.executable, "-c", SEND], input=order))
