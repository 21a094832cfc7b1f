# "Retired" had several definitions

A model that wrote none of the code found it.

- **How it showed.** The evidence counted no missed night for a name that an administrator used again. A bucket key from a cut-off site undid a retirement. A restore point that the site made after a retirement stayed for ever.
- **Cause.** Three readers each added their own test. Any new key counted as a new machine, and an administrator's bucket key as an administrator's backup.
- **Fix.** `retirement.stands` is the one test. A key that the host asked for ends with its credential. A later restore point is covered unless an administrator has given the name a key since. No new point is made of a state whose point a limit has ended, while that one is in the trash.
- **Test.** `TestWhatEndsARetirement` and `TestNoNewPointIsMadeOfAStateThatALimitHasEnded`.
- **Cost.** A bucket that does not change has no listed point for a trash period after its limit. Points that follow a new key stay, even if the key only deleted: a point's totals can't tell that from a new machine whose objects an attacker has deleted, and a wrong guess would end its backups. That is a known issue, and the manual now says to retire again.
