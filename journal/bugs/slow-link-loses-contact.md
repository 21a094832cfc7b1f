# Over a full link of 150 kbit/s, sites reported that they had lost contact

**Found by:** A model that wrote none of the code, testing the mesh. It was left over from [slow-catch-up-sends-thrice](slow-catch-up-sends-thrice.md).

**Showed as:** During a catch-up of 3 MB, two sites logged "site out of contact" seven times in one run and once in another, for 1 to 16 s each.

**Cause:** The exchange of catalogs gave a heartbeat 2.5 s and four round trips, and a site six seconds of silence, however slow the link's own probes had become. One lost packet too many ended the connection, and a new handshake on that link takes longer still.

**Fix:** While a site answers probes, but has lately been slow to, a request gets five times as long, and the site a minute. A cut ends the probes, and with them that patience. Four runs then logged no loss.

**Test:** `TestContactOutlastsLateAnswersOnlyWhileTheLinkIsStrained` in `internal/mesh/gossip`.

**Cost:** On such a link, a site whose nodes answer but have no leader counts as in contact for up to a minute. The probes themselves can still fail for a few seconds, as in one of the four runs just after the link healed. `status` then shows the link as out of reach.
