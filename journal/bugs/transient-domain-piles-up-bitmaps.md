# A transient domain kept a bitmap from each start

**Found by** a model that wrote none of the code.

**Showed as** one more bitmap in the image after each `virsh create`. After a crash, the disk could not be resized.

**Cause.** libvirt forgets such a domain's checkpoints when it stops, and the backup found its bitmaps only through those.

**Fix.** The backup reads the image's own list, defines a checkpoint for each of the job's bitmaps that has none, and deletes it. It does not use the last one, which is [of another run](../bitmaps-for-one-run.md).

**Test.** `TestBackups`: `a transient domain`.

**Cost.** One more `virsh` for each stored bitmap.
