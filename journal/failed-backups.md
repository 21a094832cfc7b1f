# Failed backups

## The problem

A backup whose script failed never called a site. So `report` showed nothing until the dataset was late, 26 hours on, and then not why.

## Where a failure is kept

| Option | Result |
|---|---|
| Each site keeps its own, and `report` asks | Not built. A failure would vanish with its site. |
| An event, as in the audit log | Not built. Readers would scan a history that hosts make as long as they like. |
| A setting for each dataset | Not built. A removed key stays in the catalog, and hosts choose their datasets' names. |
| 64 settings for each host and site | Chosen. Nodes follow them as they do the [other figures](figures.md), and a host can change them 128 times an hour. |

A commit removes no failure, so the night pays nothing. The report compares the failure with the newest snapshot of each job, and the leader removes those that have ended once a minute.

I first compared Lamport clocks, and raised the site's to the time at each report. That was wrong twice: commits don't follow the time unless a host has failed over, and one host's failure would have changed which sibling of another is `latest`.
Now the order decides within a site, and the sites' clocks between them. So a backup at a site whose clock is days behind ends a failure at another only days later.

## What ends a failure

At first any snapshot of the dataset did. So a host that saved `/etc` and then a dump, both to `default`, hid the dump's failure, and a dump that had never worked was not even `late`.
A model that wrote none of the code showed that on real processes for a path, a command and a script, and compared these rules.

| What ends it | Result |
|---|---|
| Only a snapshot of the same paths | Not built. A mistyped path, or one with the date in it, would stay `failed` for good. |
| That, or a snapshot of a job that is new since the failure | Not built. A neighbour with dated paths is new every night, and would hide the failure again. |
| The job's name, noted in each snapshot | Not built. A command line has no name. |
| The same paths, or any snapshot once the job would be `late` | Chosen. It errs towards showing: a job whose paths changed is shown for a night longer. |

The host works out the paths after the failure, for at most two seconds, since a hung mount may be its cause.
It can't with `--qemu`, or with a list that is missing or piped. Any backup of the dataset ended such a failure.

| What ends a failure of unknown paths | Result |
|---|---|
| Only a snapshot once the job would be `late` | Not enough. A machine whose next backup works would stay `failed` for two nights. |
| A snapshot of every job that the dataset has | Not built. It hides a job that has never worked. |
| A second call, after each success | Not built. The night would pay, and a site that is cut off would not know of the failure. |
| A snapshot with the same recipe | Chosen. The recipe is a hash of the options that name the sources, so it needs no file. It costs each snapshot 11 bytes. |

A pipe may carry any job's list, so its snapshot has no recipe, and its failure stays until the job would be `late`. Known paths go before the recipe, since a script may write several jobs' lists to one file.

The first drill with `--with failures` found that a failure comes back if its job's success is freed within the leader's minute.

| Remedy | Result |
|---|---|
| Remove ended failures more often, or before `gc` | Not built. It only narrows the gap. |
| Remove them at each commit | Not built. The night would pay, and so would each commit that arrives from another site. |
| Each site remembers its last freed success of each job | Not built. The rows would have no bound, and a rebuilt site would lack them. |
| Remove them in the step that releases the success | Chosen. Sites free a snapshot only once the failure's site has released it, and the removal comes first in that site's log. It costs one short scan for each release. |

A retired site releases nothing, so its failures still came back.

| Remedy | Result |
|---|---|
| Ignore a retired site's failures | Not built. It hides those that stand. |
| Remove them once the site is retired | Not built. The others may have released the success before, and the retirement frees it. |
| Any site removes any failure | Not built. Across a cut, the removal could override a new failure under the same key. |
| Any other site writes the failure's hash under a key of its own | Chosen. It ends exactly that failure, and the keys keep a bound. Each other site may write one record for a failure that ends. |

A site that hears of a failure only after it has released the success ends it within the leader's minute. It also ends it as it frees the success, so a retirement within that minute brings nothing back (`TestAFailureStaysEndedWhenItsSiteIsRetired`).

## The host's wait

The ordinary client tries a dead site for five seconds or more, and repeats a call at other nodes. A paused node could then record the failure after the next backup had ended it.
So the host pings a further node every 100 ms, tells the first that is ready, and gives up after two seconds.

On loopback on a busy machine, a failing script took 98 ms without the report and 107 ms with it, as means of five runs. With all nodes stopped it took 37 ms. Sites that drop packets cost the whole two seconds.

## Left out

A script's output is not sent, since it may hold passwords and every viewer reads the report.

## Details that the manual leaves out

- The host waits at most two seconds for a site, and does not try again. A site takes 128 reports from a host in an hour. Dry runs and imports report nothing.
- If a job's paths have changed since it failed, the failure ends with the dataset's first snapshot more than 26 hours later, or as long as `expect` allows.
