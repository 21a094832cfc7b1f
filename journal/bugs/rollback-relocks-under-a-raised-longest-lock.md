# A rolled-back site gave old snapshots a lock that they never had

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a forgotten snapshot that was listed again and locked for seven years. Its policy's lock had been cut to a longest lock, which was raised before the rollback.

**Cause.** [An earlier fix](rolled-back-site-locks-no-newcomer.md) gives locks after a replay. It passed over the policies that a summary brings early, but took the longest lock from that summary.

**Fix.** A replay reads the policies and the longest lock as the records have them at that point.

**Test.** `TestALongestLockThatIsRaisedLaterLengthensNoLockInAReplay`.

**Cost.** None.
