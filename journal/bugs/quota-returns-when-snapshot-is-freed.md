# A host got its night's quota back when its snapshot was freed

**Found by** A model that wrote none of the code, testing a record of clients.

**Showed as** 12 MB were saved within a minute under a quota of 5 MB.

**Cause** Only the costs of snapshots in the catalog were added up.

**Fix** A site keeps the night's attempts of a host with a quota in the catalog (`internal/admin/usage/tell.go`), and updates them at each refusal and each sixteenth of the quota. A saved attempt stays among them for the night, and counts once the catalog no longer has its snapshot.

**Test** `TestAQuotaIsNotForgotten` in `test/e2e`.

**Cost** Up to a sixteenth of a quota can be forgotten at a change of leader or site. A host that uses its whole quota adds about 16 records to the catalog's log a night, and one that stays under a sixteenth adds none.
