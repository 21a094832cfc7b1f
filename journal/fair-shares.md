# Counting what a host adds, and refusing fairly

## The problem

One runaway host could fill every site. It never had to finish a backup to do so, since uploads are stored and offered to the
other sites before the commit. So whatever counts must count uploads, which are spread over all nodes.

## Where to count

| Option | Why not, or why |
|---|---|
| The size of the difference from the base, at the commit | It comes too late, and ignores deduplication and compression. |
| A sealed count in each receipt | The host chooses which receipts it shows. |
| A Raft entry for each upload | It doubles the entries and syncs of the nightly path. |
| The leader's memory, with one call inside the site for each upload | Chosen at first. [A change of leader forgot unfinished backups](bugs/new-leader-forgets-uploads.md). |
| The same, and a Raft entry that all waiting uploads share | Chosen. |

None of these was timed. What a saved backup added travels beside its commit, and not in the snapshot, which its host can read:
the figure would tell it what other hosts have stored. For that reason an upload is also judged by its size as it came. A host
near its quota can still learn a little from *when* it is refused, at the price of its quota.

A refused backup leaves its chunks behind. Charging for them would block the host's next, small backup. Not charging lets a
large one through at the third try. So a commit takes over from earlier attempts as much as it may have reused.

Splitting each quota among the sites would hold it exactly in a partition, but a host that fails over would then lose most of
its allowance on the worst night. Each side goes by what it has heard instead.

## Who is beyond its share

A fixed share of the room doesn't work for both a handful of hosts and 12,000: at that size it is 15 GB, which any database
passes. The rule borrows from shared buffers in switches, where a queue may be no longer than the space that is still free. By
itself that also refuses ten equal hosts with a tenth of the room left, so the host must be well above the others too.

A host that is refused moves to its next site, which has its data already through the offers. Counting only new bytes there
would let it take half of the rest at each site in turn. So its running backup counts as it was sent.

With two sites of 320 MiB a node, a backup of 400 MiB was refused at both, and another host then saved 8 MiB at each.

## What a host would free

The exact figure needs a mark of the whole store. `usage` gives a bound from what the host's snapshots added, and says so.

## Details that the manual leaves out

- A backup that breaks off and moves to another site is not charged for what had already arrived there. What a site loses and asks for again is charged once. Snapshots that have been freed still count.
- Under a quota, a backup ends a round trip later, because its site asks the others about backups that end at the same time.
- The twentieth that a site reserves for its own hosts may all go to snapshots that it has lost to damage, or to a rebuild that seems to fit as a whole.
  Half may go to snapshots for which a policy would expire at least as many bytes, and one such snapshot at a time may take more.
- A mesh's only host must leave that twentieth for a second host.
