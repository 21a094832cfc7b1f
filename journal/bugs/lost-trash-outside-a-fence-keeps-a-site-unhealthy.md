# A site that had lost trash from outside a fence stayed unhealthy

**Found by** a model that wrote none of the code, in release 0.6. No recent fix caused it.

**Showed as** "1 snapshot in the trash must be fetched again from other sites" after `disk accept-loss`, until the trash period ended.

**Cause.** Lost trash is fetched again, and nothing asked whether the site may have it.

**Fix.** From format 7 on it is elsewhere, once the site has given it up and a member lists it. While the site's disks may return, or no member lists it, the remains stay.

The first attempt changed only the catalog, and the script stayed wrong: a site gave up only snapshots that no site lists. It now also gives up those outside their fence.

**Tests.** `TestASiteOutsideAFenceDoesNotWaitForWhatItHasLost`, and `test/fixed/run mesh/lost-trash-outside`.
