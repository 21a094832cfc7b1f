# A site was cleared for a wipe while confirmed objects were only there

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** `0 snapshots` under `ONLY THERE` a minute after the last write, while a third site was down. The wipe then lost the last objects.

**Cause.** No seal is freed while a member is away, and beyond 500 a bucket was sealed only every five minutes, also for the sites in reach. `ONLY THERE` counted records, and a journal has none.

**Fix.** Each answer between sites says how many buckets have unsealed writes, and `ONLY THERE` includes them. Beyond 500 seals, a bucket is sealed every ten seconds while another site has its last seal. See [the options](../bucket-steps.md#seals-while-a-member-is-away).

**Test.** `TestUnsealedWritesCountAsOnlyThere` and `TestAnAbsentSiteDoesNotKeepWritesFromTheOthers`.

**Cost.** A busy bucket keeps up to 30 times as many seals while a member is away. A site of release 0.4 reports no unsealed writes.
