# A backup that one site refused for its quota was saved by the next

**Found by** A model that wrote none of the code, testing a record of clients.

**Showed as** 60 MB were saved under a quota of 40 MB, with no fault.

**Cause** The first try's chunks had been offered to the second site, which charged them to nobody.

**Fix** A site keeps the night's attempts of a host with a quota in the catalog (`internal/admin/usage/tell.go`), and updates them at each refusal and each sixteenth of the quota. A backup at another site is charged for what it takes over from them.

**Test** `TestAQuotaIsNotForgotten` in `test/e2e`.

**Cost** Up to a sixteenth of a quota can be forgotten at a change of leader or site. A host that uses its whole quota adds about 16 records to the catalog's log a night, and one that stays under a sixteenth adds none.
