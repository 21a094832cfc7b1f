# The packaged timer skipped one night a year in London and Lisbon

**Found by** a model that wrote none of the code, reviewing the package.

**Showed as** 364 nights in `systemd-analyze calendar`.

**Cause.** Clocks there jump from 01:00 to 02:00, and systemd never makes up a time that did not exist.

**Fix.** A second trigger at 03:00 on the last Sunday of March. Every hour from 23:00 to 04:00 is missing in some zone, and moving to 04:00 would have shortened everybody's night.

**Test.** `TestTheManualLeadsToNightlyBackups/the_timer_misses_no_night_when_the_clocks_go_forward`.

**Cost.** Most other zones get one more backup a year.
