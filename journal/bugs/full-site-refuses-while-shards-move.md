# After `node add`, `status` stops saying full before the site takes backups

**Found by:** A model that wrote none of the code, running the scripts of earlier bugs.

**Kind:** broken promise

**Promise:** A new node relieves a full site (docs/runbook.md).

**Showed as:** In 10 of 82 runs, a backup that began as soon as `status` no longer said full was refused. All three that were tried again after 25 s and a `gc` succeeded.

**Cause:** Shards [are still moving](new-node-does-not-relieve-full-site.md). Repair writes a pack's new shards before the old ones go, and for that it may take all the room that backups may (`freeRoom`).
In three of three runs, `status` went from full to not full and back within three seconds, with three or four nodes at under 10 MB free. The script now watches for that.

**How to avoid it:** Wait until no packs are moving, and run `gc`.

**Fix:** None tried. Moves that left backups the last of the room would need an exception for a full site, where only they make room.
