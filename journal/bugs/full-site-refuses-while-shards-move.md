# After `node add`, `status` stops saying full before the site takes backups

**Found by:** A model that wrote none of the code, running the scripts of earlier bugs.

**Kind:** broken promise

**Promise:** A new node relieves a full site (docs/runbook.md).

**Showed as:** In 10 of 82 runs, a backup that began as soon as `status` no longer said full was refused. All three that were tried again after 25 s and a `gc` succeeded.

**Cause:** Not traced. Shards [are still moving](new-node-does-not-relieve-full-site.md), and the site seems to lack room again meanwhile.

**How to avoid it:** Wait until no packs are moving, and run `gc`.

**Fix:** None tried.
