# A test found another test's `losetup` on its loop device

**Found by** running the newer tests again and again, side by side.

**Showed as** `TestADumpFailsIfAWriterHasComeMeanwhile` failing in 87 of 400 runs, ten at a time.

**Cause.** Two runs of `losetup --find` can be given the same free device. The loser has it open for writing for a moment, so the dump rightly refused it before the test's own writer had come.

**Fix.** The test waits until its new device has no user. So do the tests of images. The shell scripts of `test/e2e` do not.

**Test.** The test itself, which then passed 400 of 400 such runs.

**Cost.** None.
