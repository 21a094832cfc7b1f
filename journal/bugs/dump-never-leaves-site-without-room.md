# A database dump fails on every run at a site that is running out of room, and never moves to the next site.

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A backup goes to the first site that answers and has room. A dump that fails must be run again.

**Showed as** The first site has too little room for a dump, and the second has plenty. Five runs with `--retry-for` each exit 1 with "run the backup again", and nothing is saved anywhere. The same bytes as a file move to the second site at the first run.

**Cause** `begin` in `internal/front/backup.go` turns a stream away only if the site has no room at all. `checkShare` in `internal/admin/usage/share.go` refuses the host at its uploads, when the stream is spent, and so keeps the site from ever getting that full. The host does not remember the refusal.

**Fix** The host notes in its cache that a stream ran out of room at a site, and its streams try that site last for 30 days. Refusing the stream at its beginning would not do: once the failed dump's data is collected the site has room to begin again, and the next night fails like the last.

**Test** `TestADumpThatRanOutOfRoomGoesToAnotherSiteNextTime`.

**Cost** The first run still fails, and so does each run of a host that keeps no cache. Dumps may go to a distant site for some weeks after the near one has room again.
