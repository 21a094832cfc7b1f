# import-restic copied one subfolder and dropped the rest, with exit 0

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a copy of `restic backup .` in `shop` that held only `shop/shop`.

**Cause.** restic records whole paths, but stores a relative source under the end of its path. The script took the first end that existed, for each path by itself.

**Fix.** It supposes one working folder for the whole snapshot, and accepts that only if the sources then hold every entry of the tree. If none does, the import fails and says what to do.
The first version took any source for `.` and the others for excluded, which the test caught.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** `.` beside a path from elsewhere, and `../x` beside `y`, are refused. A folder whose only entry has its own name can't be told from that entry, and is taken for it.
