# No site reverts a bucket while the site that wrote to it is down

This bug is open. A model that wrote none of the code found it.

- **How it shows.** That site was shut down while an object was crossing. `bucket revert` at the other exits 1, and says to use that site or to wait for it. Release 0.6 reverts.
- **Cause.** `sitesAhead` waits for every seal that some site lists, also if that site has not answered. [The fix for reverts at a lagging site](revert-at-a-lagging-site.md) caused it.
- **Fix.** None has been tried. The revert could name that site and go on, as it does for writes that were never announced.
- **Test.** `test/known/run buckets/no-site-reverts-while-the-writer-is-down`.
