# The last good import expired if the host had made a backup before the import

**Found by** a model that wrote none of the code, testing retention.

**Showed as** the night before a partial encryption in the trash, although the newest import's verdict named it.

**Cause.** A backup that followed an import by date was taken to have been compared with it.

**Fix.** That backup is [judged again](../reopened-verdicts.md), and counts for no policy until then.

**Test.** `TestWhatIsKept`, the two cases "a backup has yet to take over".

**Cost.** Such a job expires nothing new until all sites have format 5.
