# The answer to a slow copy named no version

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** 200 without `x-amz-version-id` for a copy that took over 40 s. A completion did the same.

**Cause.** The node sends the headers early so that the client waits, and the leader chose the ID only afterwards.

**Fix.** The node chooses the ID first, and the leader keeps it if it still ranks above the key's newest version. If an answer has begun with another ID than the version gets, the connection breaks.

**Test.** `TestASlowAnswerNamesItsVersion`.

**Cost.** One more read of the bucket for each copy and completion. Among versions written apart, theirs rank by the request's start. A slow one must be repeated if its key was written meanwhile, and fails while the leader runs release 0.4. Each such try leaves a version.
