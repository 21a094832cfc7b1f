# The console and the metrics counted copies at a site without a majority

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** "fine" on the Hosts page and a gauge of 0, where `report` said `one_site`.

**Cause.** They went by gossip contact, which a site's last node keeps up. `report` asked each site whether it has a leader.

**Fix.** One function asks the sites and decides which are away or full, for the report, every page and the metrics.

**Test.** `TestHostsAndTheReportAgreeInEachStateOfASite`.

**Cost.** A page or a scrape asks every site for its status, unless the node did so in the last ten seconds. It may wait five seconds for a site that has just fallen silent.
