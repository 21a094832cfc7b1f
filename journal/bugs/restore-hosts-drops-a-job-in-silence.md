# `restore-hosts` left out a job with one snapshot, and gave no warning

**Found by** a model that wrote none of the code.

**Showed as** "restored" for a dataset whose monthly job had run once, ten days before.

**Cause.** Old jobs with one snapshot were skipped, so that paths with a date would not give a warning for each night.

**Fix.** Only those are skipped whose paths differ from a newer job's in digits alone. Any other is named if a current job ran before and after it.

**Test.** `TestAsAnAdministratorWould/restore-hosts-monthly`.

**Cost.** None.
