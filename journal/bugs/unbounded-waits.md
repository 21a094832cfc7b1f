# Some waits had no bound, or held what others needed

**Found by:** A model that wrote none of the code, reviewing the design. Only the first was seen on a running mesh.

| Wait | Fix |
|---|---|
| At a site that lacks some of a host's snapshots, an upload under a quota asked other sites about its chunks while it held `Working` and `Expanding`. During a cut, another host's upload took 5 to 8 s | It asks before it is expanded, and in `rpc.Aside`, which gives up its line meanwhile |
| An operator's `runs`, `host list` and `job run` held 16 or 32 MiB for five seconds while a site was silent | They use `rpc.Aside` too |
| A node served two calls with patches or signatures at once, and plain uploads queued behind them | Their bases have a line of their own, for six or more, in which hosts take turns |
| The agent waited for ever for a run whose process was stopped | It kills one that has sent no note for five minutes |
| An only keeper looked for rot in one queue, so a huge snapshot held up every drop | Two looks run at once, at different datasets |
| Making a restore point repeated its seal without pause on any `Busy` | Three tries, and then the client pauses and repeats |
| A change was proposed again for as long as its object kept changing | Sixteen tries, and then the same |
| Searches waited for their two lanes in order of arrival | Callers take turns |
| A dry run of a placement rule read in the foreground | It gives way to hosts |

**Test:** `TestCallsThatWaitForAnotherSiteLeaveTheirLine` in `internal/rpc`. `TestAProcessThatSendsNoNotesIsKilled` in `internal/host/agent`, and `TestALongLookHoldsUpOnlyItsOwnDataset` in `internal/mesh/surplus`. In every test, an upload panics if it steps aside while it holds a later line. The line for bases and the last four rows have no test of their own.

**Cost:** Such an upload now asks about all of its chunks, and not only those that the site lacks. So one that brings nothing new also waits for a round trip.
