# What `latest` means among several hosts or datasets

## The problem

`latest` was the newest of all snapshots that matched. `export latest --host 'web-*'` archived one host of three, and exited 0. In a fleet of 300, `find -s latest` searched one snapshot of 600, and said "no match". `restore latest` on a dead host restored one of its four datasets. A model that wrote none of the code found these, playing an administrator.

## The rule

`api.LatestRequest.Ambiguous` says whether a request leaves two histories open: two hosts, two cloned machines, or two datasets of a host without a path. A site names the rivals of its answer, the client adds what the other sites have answered, and `latest.CheckOne` words the refusal. `export`, `find` and `hold --last-good` instead take what `restore-hosts` lists: the newest snapshot of each current job.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who notices the rivals? | The client lists all jobs first | It needs no new field, but adds a round trip to every restore, and lists 12,000 hosts only to refuse. |
| | **The site, in the search that it makes anyway** | No further round trip or read. A site of release 0.5 names none, so there `latest` guesses until it is upgraded. |
| What is "all"? | The newest of each dataset | An archive would silently lack a dataset's second job, which is the same bug one level down. |
| | The newest of every job ever | A job with a date in its path would bring years of snapshots. |
| | **The newest of each current job** | One rule with `restore-hosts`. A job that has stopped is named in a warning if it seems to matter, and `find` still follows a pattern's folder to it. |
| Does a path choose between hosts? | Yes, the newest, as before | `restore latest:/etc` would still take whichever host finished last. |
| | **Only if one host saves it** | |

At first one job that could not be had failed the whole command. A hold of 100 attacked hosts then held nothing because of one. Now the rest is done, and the command exits 1.

## What was merged

A running site and the reader of archives and disks each had their own loop over a dataset, and only the site could list jobs. Both now call `snapshots/latest` for either. `snapshots latest` and the mount still sort a site's list themselves, since they show that site's view, but the first asks the same rule, and the second has no `latest` in a folder of several datasets.

My wrong guess: I expected many tests to rely on the old choice. Two tests of the end-to-end suite did, and no example or lab tool.

## Costs

- A script that ran `restore latest`, `ls latest` or `forget latest` on a host with several datasets now exits 1, and needs `--dataset`.
- A dataset that stopped years ago still counts as a choice.
- `export latest` and `find -s latest` make one more round trip to list the jobs, and then ask the sites about each job, 32 at a time. With 600 datasets at one site of three nodes, on eight busy cores, `find -s latest` took 0.5 to 0.7 s in three runs, and a refusal 0.04 s. Both commands wait for a silent site until its call fails, and not for three seconds.
