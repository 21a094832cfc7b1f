# `mount --allow-other` shows a private folder that was stored as `/`

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** Nothing becomes readable by more people than it was.

**Showed as:** A folder of mode 0700 is saved with `--map-path FOLDER=/`. In the mount, any user reads those of its files that have mode 0644.

**Cause:** The root of a snapshot has no entry, and so no owner or mode.

**How to avoid it:** Map the folder to a path below `/`.

**Fix:** None tried. The record would have to carry the root's owner and mode.
