# `site lost` said nothing of backups that only a kept copy of the catalog lists

**Found by** a model that wrote none of the code.

**Showed as** "No known snapshot is lost", and 0 under `ONLY THERE`, while the site's own `status` said that confirmed backups might be lost.

**Cause.** `site lost` asked each site only about the folders of earlier lineages. A copy that is ahead was among repair's problems, which no other site sees.

**Fix.** One function, `Parts.OnlyOnDisks`, answers for both, and says so if a node with such folders is down. `site lost` now also asks a site that can't read all its data, which it used to pass over. See [what is safe to wipe](../safe-to-wipe.md).

**Test.** `TestNoCheckLetsACopyOfTheCatalogThatIsAheadBeWiped`.
