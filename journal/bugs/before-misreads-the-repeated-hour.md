# `--before` with a printed time chose the wrong snapshot when summer time ended

**Found by** a model that wrote none of the code.

**Showed as** a ruined snapshot restored in Berlin, and too old a one in New York.

**Cause.** Times were printed without an offset, and either of the two instants was taken.

**Fix.** A time that the clocks show twice is printed with its offset, and refused without one.

**Test.** `TestAsAnAdministratorWould/repeated-hour`.

**Cost.** None.
