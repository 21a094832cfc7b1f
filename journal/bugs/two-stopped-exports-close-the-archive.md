# After two stopped exports, an archive refuses every later one

**Found by:** A model that wrote none of the code.

**Kind:** broken promise

**Showed as:** One export had room for its list but not for the label, and the next was killed in its volume. Each later one asked for a newer label, which did not exist.

**Cause:** The check against an old label, itself a fix, refuses an uncounted volume beside an uncounted list. Each stop left one of them, and nothing removed it.

**Fix:** Before an export begins a volume or a list, it removes an uncounted one of the other kind.

**Test:** `TestAnArchiveTakesAnExportAfterAnyRunOfStoppedOnes`.

**Cost:** None.
