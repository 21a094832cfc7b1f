# An agent went on in the time zone in which it had started

**Found by** a model that wrote none of the code.

**Showed as** no run in a window that was open by the host's clock, after the zone had been changed.

**Cause.** Go reads `time.Local` once.

**Fix.** The agent reads `/etc/localtime` at each look at a schedule, unless `TZ` is set.

**Test.** `TestTheHostsZoneIsReadEachTime`.

**Left.** On Windows the agent still needs a restart. Go takes a POSIX value of `TZ`, such as `SGT-8`, for UTC.
