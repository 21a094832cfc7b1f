# One admission for S3 and for calls

**The problem.** S3 requests left the Mux before its rules, and the door had copied some of them. Testers found five that it lacked or applied only once.

**The choice.** A bucket key is a `trust.Identity`, and passes the Mux's own guard and screen. The leader does that again as it decides a change.
We rejected a second check at the client's node: to be current it needs another round trip to the leader for each write, and the leader's check needs none.

**Keys that no site remembers.** A key must work at a cut-off site, and carries neither its date nor its issuer.

- Recording it at first use is not enough, since a thief can wait until after the revocation.
- Refusing every unknown key breaks failover during a cut.
- A date inside the key would help no existing key, and would rest on clocks.

So a key with no entry passes only while no revocation may have meant it. A key carries a digest of the revocations that its issuer knew, so those can't have. The refusal is 503, since the key may be new and its entry a second away. Revoking one key by `--key` does not affect the others.

**A site that may lack what it confirmed.** Calls can say that an answer is incomplete, and S3 cannot.

- Refusing for the whole rebuild can take days, though most buckets are whole much sooner.
- Waiting for the site's own seals misses those that expired in favour of another site's.

So the site compares writes, and waits for those of its own logs. Before it has all catalogs it can't know which those are, and refuses everything.

No rule can let it read sooner. Site A is rebuilt from B while C is away. In one history, A never wrote to the bucket. In another, B was cut off for a moment, in which A confirmed an overwrite and C fetched it. The new A and B are in the same state in both, so an answer that is right in the first gives old bytes in the second. Serving the buckets that A is not known to have written fails in just that way. A could announce each bucket to every site before its first write there, but then no host could fail over during a cut.

For a while it took uploads, as if they depended on no earlier write. They depend on the bucket's settings, and [that lost a version](bugs/rebuilt-site-skips-a-lost-setting.md).

**A wrong step.** The check during transfers first ran before every write of a response. It then refused to send the 403 itself, and the HTTP server sent an empty 200 in its place. The test of open requests caught that.
