# If all clocks jumped ahead, `--keep-within` expired recent imports

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** By the code, one backup after the jump put every import out of the window.

**Cause:** The site's own count of time protected only snapshots that were not imported.

**Fix:** An import's age is counted from the job's oldest real backup. If that was itself made after the jump, nothing tells the case from an import of old history.

**Test:** `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** None.
