# `TestALiveServerRaisesNoAlarm` failed by chance

**Found by** CI, under the race detector on a busy machine.

**Showed as** two omissions, in the case that runs as root.

**Cause.** Root's backup hears of every rename on its disk, and two other tests renamed files at full speed on the same one. A short stall then overflowed the kernel's queue, and the backup rightly said that it could not vouch for its contested names.

**Fix.** `TestAFileThatIsRenamedAtFullSpeedIsSavedOrNamed` and the script `busy-queue` have disks of their own, and so has the known issue `files/file-renamed-by-another-client-is-missed`. Every test demands the same.

**Test.** The test itself. With pauses of up to 1.2 s beside the first of those, it failed 2 of 6 runs before, and none of 6 after. Pauses alone failed none of 72.

**Cost.** `busy-queue` needs root.
