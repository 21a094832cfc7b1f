# Expiry that never paused kept `gc` in its step `release`

**Found by** a model that wrote none of the code, from the code.

**Showed as** a `ReleaseNow` that did not return while three writers each expired one snapshot after another.

**Cause.** It took any work for a backlog, and looked at its deadline only when it had found none.

**Fix.** Releases count as a backlog only while they fill a batch. After that the deadline holds.

**Test.** `TestReleasingEndsThoughEachLookFindsMoreThatIsDue`.

**Cost.** None.
