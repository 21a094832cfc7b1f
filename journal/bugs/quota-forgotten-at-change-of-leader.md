# A backup over its quota was saved when run again after a change of leader

**Found by** A model that wrote none of the code, testing a record of clients.

**Showed as** 60 MB were saved under a quota of 40 MB.

**Cause** Unsaved backups were counted only in the leader's memory.

**Fix** A site keeps the night's attempts of a host with a quota in the catalog (`internal/admin/usage/tell.go`), and updates them at each refusal and each sixteenth of the quota. A new leader starts from them.

**Test** `TestAQuotaIsNotForgotten` in `test/e2e`.

**Cost** Up to a sixteenth of a quota can be forgotten at a change of leader or site. A host that uses its whole quota adds about 16 records to the catalog's log a night, and one that stays under a sixteenth adds none.
