# An imported snapshot names the importing machine's users as owners, so `--ownership-by-name` gives files to the wrong user.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** import-restic copies each snapshot, and `--ownership-by-name` restores the owners by their names.

**Showed as** User 4001 is ann on the host and bob on the machine that imports. `ls` shows bob as the owner of ann's private folder, and `restore --ownership-by-name` on the host gives it to bob, with exit 0.

**Cause** `examples/import-restic` restores by number and backs that up, so the names come from its own machine. The names that restic recorded are dropped.

**Right result** Record restic's names, or none.

**How to avoid it** Restore imported snapshots by number.

**Test** `test/known/host/import-restic-takes-local-names.sh`
