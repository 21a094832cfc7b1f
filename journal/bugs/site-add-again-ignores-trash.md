# `site add` that is run again with `--trash 30d` says "Added", and the site gets seven days

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `--trash` sets how long the new site lets an expired snapshot be undeleted.

**Showed as** `site add` is run again before the nodes have started, this time with the `--trash` that was left out. It exits 0 and says to start the nodes. Their folders and the kit keep the default, so the trash ends 23 days earlier than was asked.

**Cause** `AddSite` (`internal/kit/kit.go`) takes a command with the same name and addresses for a repeat, and does not compare `Trash`.

**Fix** A repeat with another period is refused, and names the files to edit.

**Test** `TestAddingASiteAgainDoesNotPassOverAnotherTrashPeriod`.

**Cost** None.
