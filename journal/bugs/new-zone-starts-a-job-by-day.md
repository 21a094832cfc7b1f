# A change of the host's zone started its nightly jobs at once

**Found by** a model that wrote none of the code. [A fix](new-time-zone-is-ignored.md) caused it, and no release had it.

**Showed as** a second run on one date, at 11:00, when the zone went an hour westwards.

**Cause.** This morning's window by the new clocks had opened after the last run, and so counted as missed.

**Fix.** The agent keeps a recent instant with its offset. If the host's zone gives that instant another offset, the window counts as new.

**Test.** `TestANewZoneStartsNoRunByDay`.
