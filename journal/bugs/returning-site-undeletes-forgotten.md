# A site that returns from an outage undeletes, at every site, an expired snapshot of a host whose last snapshot was knowingly forgotten.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** An expired snapshot comes back only if its successor was forgotten at a site that was cut off from the expiry. A `forget` that is made in the knowledge of the expiry frees both.

**Showed as** While s2 was cut off, a policy at s0 expired 1,100 snapshots. Five seconds later the last snapshots of two hosts were forgotten, also at s0. When s2 returned, an older snapshot of one of those hosts was listed again at all three sites. As its dataset's only one, no policy will expire it.

**Cause** `Orphaned` in `internal/snapshots/catalog/trash.go` takes an earlier `Since` as proof that the `forget` came first. But `Tick` starts the trash periods of 1,000 expiries at a time, in the order of their lives' logs and not of their arrival. If a host's two snapshots were committed in different logs, the successor can be in an earlier batch. One night of a large fleet is many batches. The fix caused it: 81cd221 leaves both in the trash.

**Right result** Both stay in the trash. Only the site that took the `forget` judges which came first, or all expiries that arrive together get the same `Since`.

**How to avoid it** After a site has returned, look in its log for "undeleting snapshots", and forget those again.

**Test** `test/known/retention/returning-site-undeletes-forgotten.py`
