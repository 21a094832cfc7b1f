# The critical alert for a dead site cleared itself after a day, and none fired for a site that takes no copies

**Found by** A model that wrote none of the code, testing the packaged files.

**Showed as** In `promtool test rules` the alert fired at 3 h and not at 26 h.

**Cause** The rule knew of a site only from that site's own series of the last day. No rule looked at `missing_copies`.

**Fix** The rule also counts each site that the others list as a peer and can't reach. A new rule fires for `missing_copies`.

**Test** `SiteSilentForDays` and `CopiesMissing` in `packaging/prometheus/alerts_test.yml`.

**Cost** None.
