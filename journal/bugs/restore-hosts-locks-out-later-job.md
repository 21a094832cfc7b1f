# restore-hosts fails for good if a later job saves a file in an append-only or immutable folder of an earlier one

**Found by:** A model that wrote none of the code, testing `restore-hosts` with jobs that overlap.

**Promise:** Each job that ran in a dataset's last eight days is restored, and "Where two jobs overlap, the newer files stay" (docs/disaster.md).

**Showed as:** `logs` is append-only. One job saves it, and a later one the new file `logs/tuesday`. `restore-hosts` into an empty folder exits 1, also when it is run again. The file is missing, and a `.part` file that can't be removed is left in its place. An immutable folder fails too, and so did 90620ca.

**Cause:** The older job locks the folder. The newer one only leads through it, so its entry has no flags and it lifts no lock. `Layer.compare` in `internal/host/restore/layer.go` leaves the lock off only inside the newer job's sources.

**Fix** The newer job learns of the older one's locks on the folders above its sources, lifts them, and sets them again.

**Test** `TestAsAnAdministratorWould/restore-hosts-locks`.

**Cost** None.
