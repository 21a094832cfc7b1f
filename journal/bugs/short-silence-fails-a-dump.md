# Six seconds of silence failed a dump that could have waited

**Found by** a model that wrote none of the code.

**Showed as** exit 10 and "a stream can't be read twice" when the line was out for nine seconds, but only if the profile had a second site. Release 0.5 saved it.

**Cause.** A call gave a silent site up as soon as any other answered, and had short limits as long as the profile listed a later site. Neither asked whether the work could move.

**Fix.** A backup's context says which sites could take it, at each moment: none once a stream is open, and none outside the fence. The client counts only on those, and without one is as patient as at the last site. That replaces the pruning of `Fallbacks` for fences.

**Test.** `TestASilentSiteIsLeftOnlyForOneThatCanTakeTheWork`.

**Cost.** A stream whose site is really gone fails after 30 s, and not 6.
