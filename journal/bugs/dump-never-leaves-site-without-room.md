# A database dump fails on every run at a site that is running out of room, and never moves to the next site.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A backup goes to the first site that answers and has room. A dump that fails must be run again.

**Showed as** The first site has too little room for a dump, and the second has plenty. Five runs with `--retry-for` each exit 1 with "run the backup again", and nothing is saved anywhere. The same bytes as a file move to the second site at the first run.

**Cause** `begin` in `internal/front/backup.go` turns a stream away only if the site has no room at all. `checkShare` in `internal/admin/usage/share.go` refuses the host at its uploads, when the stream is spent, and so keeps the site from ever getting that full. The host does not remember the refusal.

**Right result** Refuse a stream at its beginning if the host is beyond its share, or have the next run start at another site.

**How to avoid it** Pass `--site`, or dump into a file in `before`.

**Test** `test/known/host/dump-never-leaves-site-without-room.py`
