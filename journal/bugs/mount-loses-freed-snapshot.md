# A file that was open in a mount failed when its snapshot was freed

**Found by** A model that wrote none of the code, testing the host's commands.

**Showed as** EIO after `forget`, `trash empty` and `gc`.

**Cause** A mount took no pin.

**Fix** A mount pins a snapshot when it reads from it. Linux tells it of no opens or closes, and a pin holds back collection, so it keeps the last 16 pins for an hour after their last read.

**Test** `test/e2e/testdata/host/mount-pins.sh`.

**Cost** One write to the site's log before a snapshot's first read. Collection can wait for up to an hour after a mount's last read.
