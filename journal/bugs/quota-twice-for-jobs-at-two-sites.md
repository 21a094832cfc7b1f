# Two backups of one host at two sites each got the whole quota

**Found by** A model that wrote none of the code, testing a record of clients.

**Showed as** Two jobs of 36 MB were saved under a quota of 40 MB.

**Cause** A site knew nothing of another's running backups.

**Fix** A site keeps the night's attempts of a host with a quota in the catalog (`internal/admin/usage/tell.go`), and updates them at each refusal and each sixteenth of the quota. Of two that are seen to grow at the same time, the one with the higher key counts the other. Counting every unsaved attempt elsewhere, my first thought, would refuse a backup that fails over, since it sends again what its first try had sent.

**Test** `TestOfTwoBackupsAtTwoSitesOneYieldsUnlessTheOtherIsItsOwnEarlierTry`.

**Cost** Up to a sixteenth of a quota can be forgotten at a change of leader or site. A host that uses its whole quota adds about 16 records to the catalog's log a night, and one that stays under a sixteenth adds none. Two backups that both begin and end within a round trip between their sites are still both saved, as across a cut.
