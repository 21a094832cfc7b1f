# The S3 protocol

Databases and most backup programs write to S3, and could not use Meshvault. `internal/s3` is the protocol alone: an `http.Handler` in front of `bucket.Store`.
**Every result here is against a store in memory.** [S3 on every node](s3-door.md) has those against real nodes.

## Libraries

The three servers were weighed by reading their source, and none was run.

| Option | For | Against |
|---|---|---|
| versitygw 1.12 | Has every operation that we need | Links 74 modules and brings its own HTTP stack. Its backend has 60 methods. It checks locks before it calls the backend, so we would check them again. |
| johannesboyne/gofakes3 | Small, on net/http | Checks no signatures, and has no locks |
| rclone/gofakes3 | The same, and checks requests' signatures | Checks no chunk's signature, and has no locks |
| **net/http and our own code** | Conditions, locks and order lie behind any library's interface anyway | 3,900 lines to keep |

It uses `encoding/xml`, the standard hashes, `minio/crc64nvme` and `x/net/http/httpguts`. Amazon's Go client is only in tests. Its signer chooses for itself which headers
to sign, so it cannot check another client's signature. It does give the tests a second implementation of request and chunk signatures. It sends no signed trailers,
so those are tested against the numbers of Amazon's published example. Joining the CRCs of parts is 40 lines of our own for all three polynomials, tested against the CRC of the whole.

## The interface

**Five methods, and not one for each operation.** With a method for each, every store would have to implement conditions, versioning and locks, and tests against the store in memory
would test none of the real one's. Instead a change is data, `Decide` turns it and a state into an edit, and the store carries out the edit in the same atomic step.
`Decide` reads no clock, so it can run where a Raft entry is applied. The store in memory has about 230 lines and no S3 rule. `Apply` takes many changes, so that 1,000 deletes need not be 1,000 commits.

**Stage, check, then commit.** A chunked body's checksum comes after its last byte. The usual design hands the store a reader that fails at the end, which is unsafe with a store that reads
exactly the stated size. Here the store can only stage bytes. The handler reads to the end itself, and only then makes the change that names them.
The handler's tests use a store that stops at the last byte and ignores read errors. With the handler's own read taken out, that store committed damaged bodies, and three tests failed.
Since unchecked bytes are harmless, no chunk is buffered, whatever size it claims.

**A condition is tried twice:** before the body, to save sending it, and with the edit. Only the second counts. So there is no `ConditionalRequestConflict`. The price is one more read for each PUT.

**A copy names stored bytes.** CopyObject keeps the ETag and the checksum, and reads nothing. Amazon would give a copied multipart object a new ETag. UploadPartCopy must read its range for the MD5, but writes nothing.

**A version's ID is its place.** It is the inverted rank and the write's name, at most 64 bytes, so a key list holds the newest version first and any version is one seek away.
The rank is the time, or one above the key's newest if that is more. The null version has such an ID too, so a listing can go on after the client has deleted it.
Finding the null version scans its key's versions, which only `versionId=null` and writes under suspended versioning need.

**A version's record must fit a manifest's 16 KiB.** The sizes of 10,000 parts do not, so they are kept as runs, and the parts' checksums not at all. That rules out most of GetObjectAttributes.

**No key bypasses governance mode.** A lock's end only moves later, as for snapshots. To a client this is a key without that permission. A lock ends by `Stamp.LockTime`, and not by the clock.

## Refusing what is unsupported

Each operation lists its query parameters, `x-amz-` and conditional headers, and XML elements. All others are refused, so `DELETE /bucket/key?tagging` cannot delete the object.

That has a price, which the first run showed. aws cli 2.36 sends `x-amz-object-annotation-directive` with every small copy, and all of them failed. No object has annotations, so the header is now accepted.
A later client may do the same again, so `test/s3-clients` should be run with new releases of the clients.

## Memory

A limit on a document's bytes is not enough, because `encoding/xml` builds a struct for every `<Part/>` and collects any number of attributes. So elements are counted too.
The first version also bounded each token. That was wrong: text between comments is many tokens, but one string. These are single runs, with the collector at 5%:

| Worst request | Peak heap in MiB, bounding each token | Bounding each element |
|---|---|---|
| One key of 7 MB, cut up by comments | 19.2 | 0.2 |
| 1,000 overlong keys to delete | | 8.4 |
| 40,000 empty parts | 6.4 | 7.2 |
| 10,000 parts with long ETags | 8.9 | 5.1 |
| A page of 1,000 longest keys, in URL encoding | 4.7 | 4.2 |

Only the first row's difference comes from the change. A list in a request is charged 10 MiB, a listing 5 MiB, and any other request 512 KiB. Past 1 GiB in all, or a quarter of that for one owner, the answer is `SlowDown`.

## Clients

These ran in a network namespace, and all passed.

| Client | Over | What it did |
|---|---|---|
| aws cli 2.36.47 | TLS and plain HTTP | Synced 1,106 files up, across and down; a stream in parts; a presigned URL; removed the bucket |
| rclone 1.73.3 | Both | Sync, versioning, a change of time, copies in parts, check, download and purge |
| restic 0.18.1 | Both | Two backups, prune, `check --read-data` and restore |
| pgBackRest 2.45 | TLS, host style | Two full backups, expiry, an increment, and recovery of PostgreSQL 15 to a restore point |
| barman-cloud 3.4.0 | TLS | Two backups, deletion by policy, and the same recovery |

Seven fuzzers ran for 90 seconds each, 3.8 million cases in all, and found nothing. Of 23 checks that were taken out of the code one at a time, the tests missed two:
reading on after a refusal, and a listing that starts inside a common prefix. Both have tests now.

## ceph/s3-tests

The main file of commit 5b39871 ran over TLS with boto3 1.43. Its clean-up was replaced by one that leaves locked versions. Of 838 tests, **295 passed, 448 failed and 95 skipped themselves**.

The first run passed 275. Twenty more came from these changes: an owner may create its bucket again, a write's `If-None-Match` may name an ETag, a missing key is said to be no delete marker, and three error codes.

| Failures | Why |
|---|---|
| 179 | ACLs, policies, ownership or anonymous access, often only to set the test up |
| 134 | Server-side encryption |
| 36 | Lifecycle rules |
| 29 | Uploads from browser forms |
| 12 | Tags |
| 12 | GetObjectAttributes |
| 12 | Deletes with a condition on size or time |
| 13 | CORS, logging, torrents and Ceph's extensions |
| 14 | Locks of over a year, or bypassing governance. With the limit raised, each of the 14 runs until it asks for the bypass. The other 25 lock tests pass. |
| 2 | They expect owners to share one set of bucket names. |
| 5 | Differences, below |

The rows are sorted by tests' names and errors. The last five are among the operations that we offer. Two have since been mended, so **297 pass against real nodes**:

- `bucket_list_prefix_unreadable` wants the older listing's `Prefix` not to be URL-encoded. Amazon's Java client decodes it, and its Python client does not. So it is sent plain wherever decoding would not change it.
- `multipart_resend_first_finishes_last` lists part 1 twice, with two ETags. The last counts, and must be the stored one.

The suite marks the other three as failing on Amazon or on Ceph itself, and we keep them:

- `delete_object_current_if_match` wants `If-Match: *` to match a delete marker. The suite marks it as failing on Amazon.
- `object_read_unreadable` wants a key in valid UTF-8 to be refused.
- `object_set_get_unicode_metadata` sends UTF-8 and wants Latin-1 back. We return the bytes that were sent.

Also left out are Signature Versions 2 and 4A, session tokens, several ranges in one request, and the MD5 and xxHash forms of `x-amz-checksum-`.

## Not tried

- No client has sent a signed trailer, and only Amazon's Go and Python libraries have used Object Lock.
- A copy or a completion sends nothing until it is done. With a slow store, a part copy of 5 GiB could outlast a client's timeout.
- A listing reads one record for each key under a delete marker, so a page can take long in a bucket that is mostly markers.
