# restic could not prune on a host that had filled a site

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** 403 for restic's lock and index. The host's share had stopped it before the site was quite full.

**Cause.** A host beyond its share had one allowance for small objects, which any of them could use up.

**Fix.** restic's locks and its indexes each have an allowance of their own.

**Test.** `TestAHostBeyondItsShareCanWriteWhatResticNeedsToPrune`.

**Cost.** Such a host can take up to three sixteenths of the room that is left, instead of one.
