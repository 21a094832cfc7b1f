"""Requests to the buckets of one host, at any site."""

import contextlib
import ctypes
import hashlib
import hmac
import http.client
import re
import ssl
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from case import Cluster


class Buckets:
    """Each request is made inside the namespace of the site that it goes to."""

    def __init__(self, c: Cluster, host: str = "db", site: int = 0) -> None:
        self.c, self.host, self.key = c, host, c.must(site, "bucket", "key", "--host", host)
        self.context = ssl.create_default_context(cadata=self.key["ca"])
        self.ca = c.work / "ca.pem"
        self.ca.write_text(self.key["ca"])

    def request(self, site: int, method: str, path: str, body: bytes = b"", query: dict[str, str] | None = None, node: int = 0, headers: dict[str, str] | None = None) -> tuple[int, bytes, dict[str, str]]:
        """Returns the status, the body and the headers. The status is 0 if the node does not answer."""
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(self._request, site, method, path, body, query or {}, self.c.address(site, node), headers or {}).result()

    def _request(self, site: int, method: str, path: str, body: bytes, query: dict[str, str], address: str, more: dict[str, str]) -> tuple[int, bytes, dict[str, str]]:
        with open(f"/run/netns/{self.c.mesh.names[site]}") as namespace:
            if ctypes.CDLL(None).setns(namespace.fileno(), 0):
                raise RuntimeError("can't enter the site's namespace")
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = dict(sorted({"host": address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now, **more}.items()))
        scope, names, path = f"{now[:8]}/us-east-1/s3/aws4_request", ";".join(headers), urllib.parse.quote(path)
        spelt = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
        request = "\n".join([method, path, spelt, *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
        signature = ("AWS4" + self.key["secret_key"]).encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.key['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        try:
            with contextlib.closing(http.client.HTTPSConnection(address, context=self.context, timeout=45)) as connection:
                connection.request(method, path + (spelt and f"?{spelt}"), body, headers)
                response = connection.getresponse()
                return response.status, response.read(), {k.lower(): v for k, v in response.getheaders()}
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode(), {}

    def ask(self, *args: Any, **more: Any) -> tuple[int, bytes]:
        return self.request(*args, **more)[:2]

    def must(self, site: int, method: str, path: str, body: bytes = b"", **more: Any) -> tuple[bytes, dict[str, str]]:
        status, said, headers = self.request(site, method, path, body, **more)
        if status not in (200, 204):
            raise RuntimeError(f"{method} {path} at s{site}: {status} {said[:300]!r}")
        return said, headers

    def put(self, site: int, path: str, body: bytes = b"", **more: Any) -> str | None:
        """Returns the ID of the new version, if it has one."""
        return self.must(site, "PUT", path, body, **more)[1].get("x-amz-version-id")

    def has(self, site: int, path: str, body: bytes, **more: Any) -> bool:
        return self.ask(site, "GET", path, **more) == (200, body)

    def keys(self, site: int, bucket: str, **more: Any) -> list[str] | None:
        """Returns None if the bucket can't be listed."""
        keys: list[str] = []
        while True:
            status, body = self.ask(site, "GET", f"/{bucket}", query={"marker": keys[-1]} if keys else {}, **more)
            if status != 200:
                return None
            keys += re.findall(r"<Key>(.*?)</Key>", body.decode())
            if b"<IsTruncated>true" not in body:
                return keys

    def points(self, site: int, bucket: str, *args: object) -> Any:
        return self.c.ask(site, "bucket", "points", bucket, "--host", self.host, *args) or []
