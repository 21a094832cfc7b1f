# A machine that had been replaced took its name back, and locked its replacement out

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** After `node replace NAME NEW-ADDRESS`, the old machine was switched on again. When the replacement restarted, the old one joined in its place. The replacement was then refused as a twin, and `status` had no problem to report.

**Cause:** Whichever machine of a name asked first could join, unless the member of that name was answering.

**Fix:** When a name goes to another disk at another address, the site notes the old address and disk. That machine is then refused, keeps its data, and is left out of cold starts. `node replace NAME OLD-ADDRESS` takes it back.

**Not covered:** An old machine whose disk was emptied, which looks like any other replacement, and one that was replaced before the upgrade.

**Test:** `TestAReplacedMachineStaysOutUntilItIsAskedBack` in `test/e2e`.

**Cost:** Going back to the old machine takes a command, and so a site that has a leader.
