# What the bugs taught

This folder is an archive, with a file for each bug: how it showed, its cause, the fix and its test. A file describes the code of its day, and later designs have replaced many of the fixes.
[The index](by-package.md) has them by package, and [Known issues](../../docs/known-issues.md) lists the bugs that are open. These are the mistakes that kept coming back.

**Away is not absent.** An unmounted disk looks like an empty one, and a failed read like a lost chunk. Collection [freed the trash](gc-frees-trash-while-disks-are-away.md) on such a read,
and an upgraded site [deleted its shards](upgrade-on-unmounted-flash-deletes-shards.md). Code that deletes needs proof, and "unknown" must be an answer of its own.

**An end is not a success.** A [listing that failed](listing-cut-short-counts-as-whole.md) and a [pipe whose writer died](hangup-saves-half-a-piped-dump.md) both ended as complete ones do.
A restore [verified the page cache](verified-but-never-written.md). Ask what else could give the same signal.

**What a node knows of others is old.** `status` [counted on a destroyed site's copy](only-there-counts-on-a-destroyed-site.md), and a paused node [let a revoked administrator act](revoked-admin-acts-at-lagging-node.md).
Ask afresh before a step that can't be undone, and [keep that test in one place](../counting-on-copies.md).

**Two safe decisions, made apart, can be unsafe together.** A policy and an operator [each counted on the snapshot that the other expired](policy-and-forget-empty-dataset.md). So an expiry records what its author knew.
A promise that [only one site has heard](hold-lost-on-rollback.md) goes with that site.

**Any request can arrive late, or twice.** One [emptied the trash of a later `forget`](late-trash-empty-frees-later-forget.md), and another was [charged five times](repeated-upload-is-charged-again.md).
A request should name the state that it was meant for.

**Parts half work.** A [disk that hangs](hung-disk-stops-repair.md) returns no error, and a [node that can't call](node-that-cannot-call-counts-as-up.md) still answers. Judge health by the work that gets done.

**A full site needs its own tests.** It [put off collection](full-site-never-collects.md) until it had caught up, for which it had no room.

**Bound bytes, not counts.** [200 files](large-attributes-stop-gc.md) stopped collection, and [a pattern of 4 KB](host-pattern-exhausts-node-memory.md) took a node past 2 GiB.

**A guess that gains a clause for each bug breeds more.** The guards against ransomware grew to six heuristics, and [still could not tell an attack from a rotation](attack-looks-like-rotation.md).
A [floor](../retention-floor.md) that needs no guess and [one detector](../detector.md) replaced them. The 37 files named `restore-hosts-*` and the 21 named `latest-*` are a warning of the same kind.

**Tests are wrong too.** They [raced the clock](tests-race-the-clock.md), and a checker [skipped an entry](watcher-skips-an-entry.md). Wait for conditions, and [plant bugs](../simulation.md#which-safeguards-it-notices) to see that a check can fail.
