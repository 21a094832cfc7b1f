# Nightly backups at a cut-off site with a slow clock counted as one day

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** `--keep-daily 14` kept 2 of 7 days.

**Cause:** Each was dated by when the judging site heard of it, and it heard of all at once.

**Fix:** Snapshots that are moved forwards keep their distances, and [their own dates count too](clock-ahead-collapses-dailies.md).

**Test:** `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** None further.
