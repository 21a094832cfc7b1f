# A lock made a merge bring deleted objects back under new version IDs

**Found by** a model that wrote none of the code, in a drill in which the clients and each site's first node ran 0cc2512b. Another then saw it with one release alone, at seed 690001.

```sh
meshvault-lab drill --meshvault ./mixed --seed 911733 --duration 40s --sites 3 --nodes 3 --hosts 5 \
    --faults kill,pause,cut,isolate --with policy,churn,regret,locks,revive-elsewhere,buckets
```

`mixed` is this script:

```sh
#!/bin/sh
case "$1 $3" in
"serve "*1/node.toml) ;;
"serve "*/node.toml) exec ./meshvault "$@" ;;
esac
exec ./meshvault-0cc2512b "$@"
```

**Showed as** 60 violations of `bucket-prefix`, `bucket-same` and `bucket-saved` just after a cut healed. Objects that one side had deleted were listed again, with the same ETags and dates and other version IDs.

**Cause.** One side had overwritten an index, and the other had only locked its old version. A lock gives a version a new life, so the merge took both sides to have put the key.
[The rule for clashes](../clash-winners.md) then wrote the winner's objects again. The seeded model missed that, since its oracle also counted any life.

**Fix.** Only a put that the other side has not seen counts (`tree/winners.go`). My first fix left out the lives that are marked as a lock's. But a new mesh uses format 4 between sites until they have heard of each other, and a lock has no such mark there.
So a version is also known if the other side lists it or has it among its removed ones. A lock of format 4 can still pass for a put if the other side has deleted its version and emptied it from the tree.

**Test.** `TestALockIsNoWriteOfItsKey` fails without the fix. The drill proves less, since its timing varies: two more runs of seed 911733 without the fix had no violation. With it, seeds 911733 to 911735 had none.

**Two releases** still merge differently: 0.5 writes nothing again. Its result is the new release's less those writes, which have a log of their own. So the new seal covers the old one, and no two trees have the same vector.
