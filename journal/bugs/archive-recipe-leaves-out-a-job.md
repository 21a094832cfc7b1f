# The manual's line for archives left out all but one job

**Found by** a model that wrote none of the code.

**How it showed.** A host backed up two folders by two commands, and the archive got only the later.

**Cause.** `snapshots --latest` counts by dataset.

**Fix.** The line takes the newest snapshot of each set of paths. To change `--latest` would have broken scripts that expect one for each dataset. So it warns of each job that it leaves out altogether, which a script with the old line now shows.

**Test.** `TestTheListOfNewestSnapshotsNamesTheJobsThatItLeavesOut`.

**Cost.** The line lists every snapshot.
