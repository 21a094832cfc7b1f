# An interrupted `lock` or `forget` did not say that it had done a part

**Found by:** A model that wrote none of the code.

**Showed as:** 2,000 of 2,100 snapshots were locked for seven years, and the only word was `interrupted`.

**Cause:** The count was part of the error, and an interrupted command's error is not shown.

**Fix:** What has been done has a type of its own, which is shown in either case. It also names the batch that was under way. `host retire` uses it too.

**Test:** `TestAnInterruptedChangeSaysHowFarItGot`.

**Cost:** None.
