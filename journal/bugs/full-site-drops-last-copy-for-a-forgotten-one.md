# A full site freed its last copy of a job for one that was already forgotten

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a job of which nothing was left once the other site was destroyed. The full site had nights 1 and 2, a policy expired the first, and an operator forgot the second.

**Cause.** [The earlier fix](forget-frees-a-full-sites-last-copy.md) covered only a forgotten successor that the site lacks. One that it had counted as another copy, and was then freed too.

**Fix.** A forgotten snapshot is no other copy. The last copy outlasts a forgotten successor whenever the site lacks that successor, or a snapshot that the job keeps.

**Test.** `TestALastCopyOutlastsAForgottenSuccessorThatTheSiteHasToo`.

**Cost.** Such a copy keeps its room until a replacement comes.
