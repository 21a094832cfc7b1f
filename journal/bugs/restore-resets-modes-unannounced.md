# `restore --dry-run` did not list changes of mode

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** an empty plan, and then a folder and a file that were opened up.

**Cause.** A dry run compared no metadata.

**Fix.** It lists as `metadata` each path whose mode, owner or attributes would change.

**Test.** `TestDryRunNamesChangesOfMode`.

**Cost.** A dry run reads attributes.
