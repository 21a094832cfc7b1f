# A long revert beside writes did not end

**Found by** a model that wrote none of the code.

**Showed as** a revert of a million keys that had not ended after 280 s beside one PUT a second.

**Cause.** Each write began it again, and it held writes back twice as long each time, without limit.

**Fix.** Writes are held for 15 s at most. A revert that takes longer and meets a write is refused.

**Test.** `TestASlowReplacementBesideWritesEndsOrIsRefused`.

**Cost.** The program of a large bucket must be stopped, as the manual always said.
