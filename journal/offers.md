# Offers: sending chunks before the backup has committed

## The problem

[Plan, then want](negotiation.md) is enough to replicate a snapshot, but the links stay idle until the backup commits, and for two round
trips more. Offers let chunks leave while the host is still uploading. They are a second way for a segment to arrive, so they have to pay
for their code.

## Both designs, measured

Commit cc33015 has no offers. Commit 0c03997 reverts it, and differs in nothing else. They ran in turn on a 32-core virtual machine:

    meshvault-lab night --workload mixed --seed 7 --host-work /dev/shm --verify one --json

The machine ran nothing else, but from the second pair on, its hypervisor withheld much of its processor time. "Withheld" is that share over
the whole run. Only the first pair is a clean comparison. Every restore equalled its source.

| Night | Design | Withheld | Last, s | p50, s | First off-site p99, s | Last commit, s | WAN, MB | Node CPU, s | Largest node, MB |
|---|---|---|---|---|---|---|---|---|---|
| Mixed | None | 1% | 8.75 | 6.43 | 7.10 | 2.35 | 1,382 | 170 | 1,014 |
| | Offers | 2% | 6.91 | 6.19 | 6.51 | 6.20 | 1,288 | 158 | 1,177 |
| Mixed | None | 27% | 15.29 | 9.84 | 12.37 | 5.18 | 1,318 | 179 | 876 |
| | Offers | 41% | 15.25 | 13.98 | 15.15 | 12.90 | 1,303 | 206 | 1,231 |
| Mixed | None | 40% | 14.57 | 10.52 | 13.91 | 5.68 | 1,317 | 183 | 892 |
| | Offers | 41% | 14.36 | 13.29 | 14.10 | 11.74 | 1,288 | 199 | 1,241 |
| Incompressible | None | 39% | 18.62 | 6.15 | 15.58 | 5.88 | 3,151 | 178 | 517 |
| | Offers | 34% | 14.18 | 7.99 | 11.77 | 9.03 | 3,144 | 150 | 518 |

## What it shows

- **Where the links are the limit, offers win.** The incompressible night ended 4.4 s sooner, and the clean mixed night 1.8 s sooner. Each is one
  pair of runs.
- **Where processors are the limit, they win nothing.** The two starved mixed pairs ended together. Starting sooner does not make the work smaller.
- **They cost the hosts time.** On every mixed night the last backup returned at least twice as late, and on the starved ones the median snapshot
  was 3 to 4 s later. The likely cause is that replication now competes with the uploads for processors. Here all four sites share the same 32, which
  real sites would not, so this overstates the cost by an amount that was not measured.
- They cost the largest node 160 to 350 MB on the mixed night, and save 1 to 7% of its WAN bytes.

## The commit overtakes its offers

On the small-files night the last offers of a large folder arrive up to half a second after its commit. A check then finds the manifest incomplete, and asks for a
plan on a cold connection, which took 1.4 s on the longest link. Such nights took 3.6 s, and the others 2.2 to 2.6. Each round of a fetch now has a context that the
backup's next offer ends. It begins before the check, since an offer can be heard and stored within one, and it cuts short the wait for offers and the plan.

## The choice

Offers stay. The goal is the time until the last snapshot is everywhere, and with offers that was later in none of the four pairs. The price is
a slower local commit on a site that is short of processors.
