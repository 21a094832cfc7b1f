# An upload that had lost a part kept garbage, and held up a drain

**Found by** A model that wrote none of the code. It was a known issue of 0.6.

**Showed as** Until the upload was aborted or grew too old, its host's older garbage stayed, a drain waited for the remains of the lost pack, and sometimes nothing was freed at all.

**Cause** A lost part may need any older pack of its host, and may return with the remains. Collection kept all of that for something that its client can send again.

**Fix** Once the site has given a pack up, and has proven that a part lacks a chunk, the part leaves its upload. The command names the row and the sum of its value, so a part that was sent again meanwhile stays. It needs format 7, before which collection keeps what the part may need.

**Test** The three in `snapshots/collect/lost_part_test.go`, which used to expect the bug, and `TestALostPartLeavesItsUploadUnlessItHasBeenSentAgain`.

**Cost** The client must send the part again even if its pack returns after all.
