# Objects' keys and headers escaped the quota

**Found by** a model that wrote none of the code. Under a quota of 1 MiB, 3,000 empty objects stored 18 MiB.

**Cause.** Only the staging of a body was charged.

**Fix.** The leader charges the record of every version, marker, upload, part and bucket as it decides the change. A marker that hides an object is counted, but never refused. See [the decision](../bucket-quota.md).

**Test.** `TestAQuotaCountsEveryKindOfRecord`.

**Cost.** One call inside the leader for each batch of writes. A leader that crashes forgets up to a second of these charges.
