# The stamps that tell clones apart gave the shared past to whichever ran first

A model that wrote none of the code found four faults, within half an hour of [the fix](clones-first-backups-expire-the-original.md) that caused them.

- **How it showed.** If the clone backed up first, the manual's clean-up forgot the original's whole history. A known clone that lost its cache passed for the original. Forty clones were never told apart. A cache that was copied to another folder made one machine two.
- **Cause.** Only the cache that was behind took a new ID, and only once the other had named it, one a night, among the last 32 snapshots. Nothing tied a stamp to its place.
- **Fix.** Both sides take a new ID, so the past and a backup without a cache are of neither. The new ID itself answers all forks. The site tells of every line since the cache's last snapshot. A stamp is stored with its machine and its folder.
- **Test.** `TestStampsTellClonesApartAndLeaveTheirPastToNeither`, `TestStampsTakeNoSingleMachineForClones`, `TestOnlyACopyAtTheSamePlaceForks`, and `test/fixed/run admin/clones-with-equal-ids`.
- **Cost.** The original's `--machine` value changes once it has met its clone.
