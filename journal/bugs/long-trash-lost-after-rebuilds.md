# A snapshot with 90 days left in one site's long trash is lost once each site has been rebuilt in turn, although every site said healthy.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A site fetches again what it has lost of the trash, unless the snapshot expired before it ever had it. The manual advises a long trash period at one site.

**Showed as** s1 keeps its trash for 90 days and s0 for 2 s. After a `forget`, s0 was wiped and rebuilt. It said healthy with no data, and no site showed anything under `ONLY THERE`. Then s1 was rebuilt. Its `trash` still offered the snapshot "for 90d", but `undelete` exited 1 and no site could restore it.

**Cause** `Refetched` in `internal/snapshots/catalog/query.go` leaves out what the site has released, although a site keeps such a snapshot until all have released it. So once the short periods are over, each rebuild of such a site takes a copy away for good, and `ONLY THERE` does not count the trash. 81cd221 has it too, and gave it as a limit. The fix took that limit out of the manual, but covers only snapshots that are within the rebuilt site's own period.

**Right result** A site fetches again what any member can still undelete, or `status` and the manual say that it is only at one site.

**How to avoid it** Give two sites the long trash period, and rebuild one of them at a time.

**Test** `test/known/retention/long-trash-lost-after-rebuilds.py`
