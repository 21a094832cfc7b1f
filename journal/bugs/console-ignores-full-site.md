# The console and the metrics missed `missing_copies` at a full site

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** "fine" on the Hosts page, until somebody ran `report` at that node.

**Cause.** The full sites were taken from the last report that the node happened to serve.

**Fix.** That of [console-counts-site-without-majority](console-counts-site-without-majority.md).

**Test.** `TestHostsAndTheReportAgreeInEachStateOfASite`.

**Cost.** The same.
