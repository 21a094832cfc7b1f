# `--keep-last` dropped recent backups that were dated a few minutes behind

**Found by** a model that wrote none of the code, testing retention.

**Showed as** the sixth to eighth of nine backups expired, and the second to fifth kept.

**Cause.** It counted by date, and only an error of over an hour was corrected.

**Fix.** It keeps a snapshot unless a chain of that many descendants counts. The catalog's order would not do, since a clock decides it between branches.

**Test.** `TestNoClockCostsOneOfTheLastBackups`.

**Cost.** Backups that ran side by side take one place together, so a few more stay.
