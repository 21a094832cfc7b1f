# `restore-hosts` leaves out files that one job saved, and exits 0, if a later job names the same folder and excludes them.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "If several jobs share a dataset, each one that ran in its last eight days is restored", and `restored` means that the snapshot is back (docs/disaster.md).

**Showed as:** One job saves `etc` and `srv`. A later one saves `etc` and `home` with `--exclude "*.key"`. `restore-hosts --verify` into an empty folder says "2 restored", and `etc/site.key` is missing. With `--one-file-system` on the later job, a whole disk under the shared folder is missing. 90620ca restored the key.

**Cause:** In a source that both name, `Layer.compare` in `internal/host/restore/layer.go` spares all that the newer snapshot lacks. `ruled` is off for a folder that could not be read, but not for one that is `Partial`, where a missing name may have been left out and not deleted.

**Fix** The newer job rules only on folders that it has whole. I had seen this case and judged it too rare.

**Test** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost** In a folder from which the newer job leaves something out, a deleted file comes back too.
