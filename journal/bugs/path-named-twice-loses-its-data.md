# A symlink or device that was named twice lost the data behind it

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `backup srv/current/ srv/*` saved only the link, with exit 0.

**Cause:** The last mention of a path replaced the earlier ones.

**Fix:** It is followed or read if any mention asks for that.

**Test:** `TestPathNamedTwiceIsFollowedIfEitherMentionSaysSo` in `internal/host/backup`, and `test/e2e/testdata/host/listed-devices.sh`.

**Cost:** None.
