# Seals took the reserve of brimful disks from slow deletes

**Found by** CI under heavy load, before any release had the bug.

**Showed as** `TestEachDeleteThatBrimfulDisksConfirmOutlastsTheDataFolders` with 39 confirmed deletes. It usually had 98 to 103 (5 runs), and 112 at release 0.6 (1 run).

**Cause** Since [seals of deletes may borrow from the reserve](deletes-on-full-disks-free-nothing.md), the sealer did so every second. A seal's shards and entries take as much as a dozen deletes or more. So the slower the deletes came, the fewer were confirmed: with 300 ms between them 32, where release 0.6 took all 50. That CI's run went this way is inferred, since the test does not print the 503's text.

**Fix** The sealer borrows only once it has tried for five minutes. A seal that something waits for, such as `bucket points --make` or a merge, still borrows at once.

**Test** `TestSealsLeaveTheReserveOfBrimfulDisksToSlowDeletes`.

**Cost** Deletes on brimful disks reach other sites and automatic restore points about five minutes later. Each bucket with deletes still takes a seal's room that often.
