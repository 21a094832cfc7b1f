# The backlog toward a dead site showed as none

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** a dash in the console, and "0 B" in `report`.

**Cause.** Only the receiving site knows a backlog, and its silence left the figure at zero.

**Fix.** A link says whether it was measured. If not, both say "unknown", and the metrics leave the gauge out.

**Test.** `TestPagesShowBadNews`, and `TestReportAndMetrics`.

**Cost.** None.
