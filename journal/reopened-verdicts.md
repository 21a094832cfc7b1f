# Verdicts that are reached again

## The problem

Each verdict takes over the flaws and the last good snapshots of the one before. That chain broke when an import came after later snapshots, or when a site lacked the snapshot before. Three bugs had this cause, and two of them lost the last good snapshot.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Keep every import that no later snapshot was compared with | A history that comes newest first never thins, and no attack in it is reported |
| Judge again, and merge as for verdicts from two sites | It needs no new format. But a flaw never goes, and while an import runs, today's backup is compared with one of years ago |
| Judge all later snapshots in the import's own step | It misses what another site did meanwhile |
| **Give verdicts rounds, of which the later replaces the earlier** | It needs format 5, and 8 bytes in each verdict |

## How it works

Reopening is itself a verdict: the old findings, in the next round, not yet judged. So it merges in any order, flags stay while it is pending, and any site can finish it.

A verdict stores a digest of each one that it took over from. A change passes down the history only while digests differ. The digest counts at most 64 earlier backups, which is all that the detector remembers. With the whole count, each import that came newest first would have every later one judged again.

Policies use the same test as the leader's review, so nothing expires between a late arrival and its reopening.

## Gaps

A policy may have thinned the history before the import comes. Comparing across the gap as if it were one night would call a slow change sudden. So such a comparison counts the backups between, and a flaw whose evidence has expired is carried over.
An import whose neighbours are in the trash has its size checked against their records. If they have been freed, nothing tells a slow shrinking from a sudden one, and the job is flagged.

A backup that is judged again does not let the newest import expire. Otherwise a policy would take away, during an import, each snapshot that the next is to be compared with.
