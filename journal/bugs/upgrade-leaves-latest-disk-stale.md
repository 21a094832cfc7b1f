# After an upgrade, a raw disk changes its path in silence, and `latest` of the old path is stale

**Found by:** A model that wrote none of the code, upgrading from release 0.4.

**Kind:** wrong answer

**Showed as:** Release 0.4 saved a disk as `/data.raw`, after its node. After the upgrade and a restart of QEMU it was saved as `/vda.raw`, with no warning. `image restore latest:/data.raw` gave the last night before the upgrade.

**Cause:** `linkFormerPath` learned of the former path only from a bitmap, and a raw disk has none after QEMU restarts.

**Fix:** It also asks a site for the dataset's last snapshot with the former path. If that lacks the new path, the backup warns and saves the symlink. If no site answers, the next backup asks again.

**Test:** `TestBackups`: `a renamed disk with no bitmap`.

**Cost:** One call to a site in each backup, for each disk that does not go by its node.
