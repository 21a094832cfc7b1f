# import-restic puts the bytes of one of the importing machine's disks into a host's snapshot.

**Kind** security

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** import-restic copies what the restic snapshot holds, and a host can read only its own data.

**Showed as** A restic snapshot has a block device among its paths, which restic saves as a node without data. The import exits 0, and the host's snapshot has a file with all the bytes of the importing machine's device of that number.

**Cause** `examples/import-restic` passes each restored path to `backup` as an argument, and `backup` reads a device that is named so. It also follows a named symlink to a device.

**Right result** The device stays a node, as when the paths are given in a list.

**How to avoid it** Check the paths in `restic snapshots` for devices before an import.

**Test** `test/known/host/import-restic-reads-local-device.sh`
