# `site add` that is run again with `--trash 30d` says "Added", and the site gets seven days

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `--trash` sets how long the new site lets an expired snapshot be undeleted.

**Showed as** `site add` is run again before the nodes have started, this time with the `--trash` that was left out. It exits 0 and says to start the nodes. Their folders and the kit keep the default, so the trash ends 23 days earlier than was asked.

**Cause** `AddSite` (`internal/kit/kit.go`) takes a command with the same name and addresses for a repeat, and does not compare `Trash`.

**Right result** The command writes the new period, or is refused.

**How to avoid it** Set `trash` in each `node.toml` and in `KIT/recovery/mesh.toml`.

**Test** `test/known/operator/site-add-again-ignores-trash.py`
