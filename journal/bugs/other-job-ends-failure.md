# Any backup of a host ended the failure of a config file

**Found by** a model that wrote none of the code.

**Showed as** "nothing to look at" for a host whose second config file had a misspelt key, once its first had run.

**Cause.** Such a failure names no job, and it was assumed that a host has one config file.

**Fix.** The failure and each snapshot carry a hash of their config file's path. Until the job would be late, only a snapshot from that file ends the failure. This needs format 5 between sites.

**Test.** `TestEachJobStandsAloneAndNoViewerSeesItsPaths`. `TestWhatOperatorsSee` used to expect other jobs to end the failure, and now mends the file.

**Cost.** About 25 bytes in the record of a snapshot from a config file.
