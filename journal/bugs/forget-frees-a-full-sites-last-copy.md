# Forgetting one snapshot made a full site free its last copy of the job

**Found by** a model that wrote none of the code. It came with [an earlier fix](full-site-stops-expiry.md), and was in no release.

**Showed as** a job of which nothing was left. A full site had only night 1, which a policy had expired for night 2. An operator forgot night 2, and the site with night 3 was lost.

**Cause.** A chain of successors that ended at a forgotten snapshot let the whole chain go. That was sound while every site had each successor.

**Fix.** A forgotten successor that the site lacks does not release its last copy, while the job keeps a snapshot that the site lacks too. Freeing that successor does not pass the `forget` on. If the kept snapshot is lost, the copy returns.

**Test.** `TestALastCopyOutlastsASuccessorThatWasForgottenBeforeItCame`.

**Cost.** Such a copy keeps its room until it is forgotten itself, or a replacement comes.
