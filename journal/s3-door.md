# S3 on every node

[The protocol](s3-protocol.md) had only met a store in memory. Serving it on a node's one port took four decisions: routing, certificates, keys and quotas.
The options that lost were argued against, and not built. Times are single runs on a busy machine.

## Sharing the port

| Option | Why it lost or won |
|---|---|
| A second port | A node has one port, and firewalls were opened for that one. |
| Reserve the pages' names | `metrics`, `hosts` and `static` are likely names for buckets, and each new page would break someone. |
| **A request is S3's if it has an AWS signature, or if no page matches it** | No name is reserved, and no page has moved. An unsigned `GET /` gets the console's 401, and not S3's 403. |

An S3 client shows no certificate, so the port took it for a stranger. A node keeps 1,024 strangers' connections, and one more closes the oldest. So 1,200 idle connections reset a running upload.
A connection now counts against its host, which may have 2,048, from its first request with a valid signature. Only such a request makes the node ask its leader about revocations.

One host with 400 uploads that trickle and 400 downloads that are never read left the node at a peak of 480 MiB, while another host wrote and read 24 MiB and a third backed up.
Four such hosts together could take all of a node's S3 requests, since each may have a quarter.

## Certificates

Nodes already sign their own certificate each day, for the address in `node.toml`. So kits of earlier releases, and added or replaced nodes, needed nothing new. We tried a kit and data of c806e23a with IPv4, IPv6 and a name.
An IPv4 address is listed as a DNS name too, since pgBackRest 2.45 refused the certificate without that.

An operator's own certificate is chosen by the name that the client dialled, and never for the mesh's own programs. Using it for all HTTP would have broken Prometheus and the endpoints that `bucket key` prints.

## Keys

A cut-off site must accept a key that it has never heard of, so the secret derives from the mesh's secret and the access key. That breaks an older promise: a node's thief has the mesh's secret, and could make up a key for any host after the node was revoked.

| Option | Why it lost or won |
|---|---|
| Put the issuing node in the key | The thief would name another node. |
| Put that node's signature in the key | It adds over 100 characters, and a site must know each node's public key. |
| Accept only keys that the site has heard of | A new host could not fail over to a site that is cut off. |
| **Accept unknown keys until any node has been revoked** | Both promises hold in a mesh that has never lost a node to a thief. After that, a new key gets 503 at a site until the catalog arrives. |

The catalog stores only a key's fingerprint. Had it stored the access key, the thief could have computed every secret from the stolen disk. A key that the thief has seen in a request is still exposed.

A key is one more role in the register of credentials, so listing, revoking, `revoked.txt` and the audit log needed no second copy. Two rules were added.
An administrator's key claims its host's name, or a token could enrol that name and read its buckets. A key that a host asked for is worth no more than the host's credential, or a stolen profile could get a lasting key at a site that had yet to hear of its revocation.

## Quotas and usage

At first each seal carried its cost, as a backup does. At 30 seals a second that would leave 2.6 million rows a day, and `usage` and `report` read all of the last day's. It also missed uploads that are never completed.
Now an hour of a host's writes at one site is one entry in the leader's book of quotas. Sites tell each other when the sum has grown by a sixteenth. Telling each minute would have added about a gigabyte of records a day for 300 hosts.

A write is judged by its whole size, before and after it is stored. With the first check alone, nine writes at once were all confirmed where three fitted.
Reserving the size beforehand would save storing the refused ones, but a node that died would leave its reservations behind. So refused and broken writes count, as they do take room.

## Real clients

`test/s3-clients` runs the blocks of the manual itself, so a recipe cannot go stale. All five programs passed at once, but the backups took 72 s with aws 2.9 and 29 s with aws 2.34.
aws 2.9 sends `Expect: 100-continue` with an empty file. net/http sends no 100 for an empty body, and a later request then waited for the client's timeout of a minute. The handler now sends it, and backups and restores together take 31 s instead of 80.

ceph/s3-tests gave the same counts against two real sites as against the store in memory, with the same five differences. A first run failed two more.
One was botocore's native signer, which refuses a negative expiry. The other ran beside tests that left buckets, where it expects none. So the script turns that signer off, and runs one test at a time.

## Not tried

- Clients that lack TLS 1.3, which the port requires.
- No request with a key is in the audit log, since a night's 3 million writes would push out all else.
