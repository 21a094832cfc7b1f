# `lock --latest 1` locked only a snapshot that never came

**Found by:** A model that wrote none of the code.

**Showed as:** A site was destroyed while a backup was on its way. `lock` took only that one, and an age limit ended the newest that could be restored. `export` and `find` gave nothing.

**Cause:** A recent fix counted what is on its way towards `--latest`, whether or not any site that has it answers.

**Fix:** If no site in reach has one of the newest, `hold`, `lock`, `export` and `find` also take the newest that are in reach.

**Test:** `TestLatestBesideASnapshotThatIsOnItsWay`.

**Cost:** One call to each site that has such a snapshot, also with `--site`, and a wait if it is silent. During an outage a lock may take up to twice as many snapshots, which it counts before `--yes`.
