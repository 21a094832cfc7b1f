# With nodes of two releases, a merge brought deleted objects back under new version IDs

**Open.**

**Found by:** A model that wrote none of the code, in a drill in which the clients and each site's first node ran 0cc2512b.

```sh
meshvault-lab drill --meshvault ./mixed --seed 911733 --duration 40s --sites 3 --nodes 3 --hosts 5 \
    --faults kill,pause,cut,isolate --with policy,churn,regret,locks,revive-elsewhere,buckets
```

`mixed` is a script that runs the new program for `serve` of any node but a site's first, and 0cc2512b for all else.

**Showed as:** 60 violations of `bucket-prefix`, `bucket-same` and `bucket-saved`, in two runs of two. One run of each release alone had none. All are in six listings within the three seconds after a cut healed.
Objects that one side had deleted were listed again, with the same ETags and dates and other version IDs.

**Likely cause, by reading:** One side had overwritten an index, and the other had only locked its old version. A lock gives a version a new life, so `beats` in `tree/merge.go` takes both sides to have written the key.
[The rule for clashes](../clash-winners.md) then writes the winner's objects again. Nothing in that needs two releases, so they may only have changed the timing.
