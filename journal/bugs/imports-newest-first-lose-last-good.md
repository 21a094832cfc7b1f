# A history that was imported newest first lost its last good snapshot

**Found by** a model that wrote none of the code, testing retention.

**Showed as** three encrypted nights kept, the last good one expired, and no finding.

**Cause.** A verdict was reached once, against what had arrived by then.

**Fix.** A late import [reopens the verdicts](../reopened-verdicts.md) that follow it.

**Test.** `TestVerdictsDoNotDependOnTheOrderOfArrival` and `TestALateImportIsComparedAcrossWhatHasExpired`.

**Cost.** Up to 65 more comparisons for an import that is out of order, or more while a flaw lasts.
