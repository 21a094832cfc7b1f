# The repeat of a refused PUT undid a later write

**Found by** a model that wrote none of the code. The fix for [writes that are held up](../held-up-writes.md) had left this gap.

**Showed as** 10 of 10 PUTs that replaced a later object, after being given up in a second cut.

**Cause.** The repeat of a refused body passed, so that a slow client would get through.

**Fix.** Without versions, a PUT whose body paused counts as the earlier write, and is never refused for a change that replaced its key here. With versions or a condition the repeat still passes, which the promises name as a limit.

**Test.** `TestABodyThatWasHeldUpCountsAsTheEarlierWriteEachTime`.

**Cost.** None.
