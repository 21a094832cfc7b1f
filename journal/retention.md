# Retention under wrong clocks

restic's rules sort by date and count back from the newest. One snapshot dated ten years ahead then takes a slot of
every rule for ten years, and makes `--keep-within 30d` expire all the others. Expiry here runs unattended, so that must
not be possible. The options were weighed on counter-examples, most of which are now cases of `TestWhatIsKept`; nothing
here needed a measurement.

| Option | What breaks it |
|---|---|
| Count back from now | A host that stops backing up loses its snapshots, and a site whose clock jumps loses everyone's |
| Order by the Lamport clock alone | "Daily" needs dates |
| Trust the longest run of rising dates | After a partition, two honest branches interleave, and one is taken for wrong |
| Give a doubtful snapshot its neighbour's date | If the judge's clock is the wrong one, a year of snapshots falls into one day, and all but one expire |

What I chose never moves a date backwards, since that is how snapshots collapse into one period:

- "Now" is the middle one of the sites' clocks. Snapshots dated after it compete only with each other. If the judge is
  years behind, all are "in the future" together, and the result is the normal one.
- Where a snapshot is dated before its own ancestor, the rules run [once for each reading](bugs/clock-ahead-collapses-dailies.md) of the dates.
- `--keep-within` also keeps whatever arrived within that much running time, for a mesh whose clocks are all wrong alike.

The cost is that the last few snapshots dated far ahead stay until someone forgets them. The dry run says why.

Partial and shrunken snapshots got the same treatment. Ignoring them would mean that a host with one unreadable file
never expires anything. So each kind of snapshot is counted among those that are no worse.

Policies run unattended, so the next pass would put an undeleted snapshot straight back in the trash, before anyone had
restored it. An undelete therefore gives a week's reprieve.

## Two jobs in one dataset, and ransomware

Two jobs that named no dataset expired each other's newest snapshots, so a policy now judges each set of paths alone.
Treating `dump-2027-01-05.sql` and the next night's as one source would keep dated names expiring, but `db1.sql` and
`db2.sql` look the same, and a wrong guess deletes data. Dated names therefore pile up, and `report` says so.

| Measure of a rewrite | What breaks it |
|---|---|
| The share of the new snapshot that was uploaded | A resumed backup uploads little. A host that grows tenfold has lost nothing |
| The share of old chunks that is gone | A database with scattered updates changes every chunk |
| Files with new names | Renames; and encryption in place keeps the names |
| Whether the new data compresses | Photos never did |
| **Old content that is neither anywhere in the new tree nor edited** | Chosen. A chunk is edited if it still ends in the same 64 bytes. [A sample is read](bugs/small-files-encrypted-unflagged.md) of those that don't |

What is usual travels in each record as a bit for each backup, since a policy may have thinned the history. Once flagged,
a series does not become usual by repeating itself, or noise that is written thrice would clear the flag. A rewrite that
happened between two snapshots of version 1 is not found afterwards.

## Details that the manual leaves out

- The site whose name sorts first runs the policies. Unchanged datasets take turns, which lasts some hours for thousands.
- If one site expires snapshots while another changes a policy or the zone, they are judged again when the sites meet. A change that is made after its site has heard of an expiry undoes nothing.
- A retired site that returns late may no longer know why snapshots expired, and then brings back all that it has of them. If it is taken back, it keeps its own trash.
- If a snapshot is dated before one that it builds on, a policy keeps what it would keep under either date. If the clocks of all sites jump ahead together, a rule such as `--keep-daily` loses one period.
- A snapshot that has yet to be compared with the one before replaces no other. Commands wait up to eight seconds for that comparison.
