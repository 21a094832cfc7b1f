# Only the first keeper applied age limits

A model that wrote none of the code found it.

- **How it showed.** Rebuilding that site put off every limit by its whole length, and a host without keepers had none applied. A fast clock at a retirement put that off by its error.
- **Cause.** One site was enough for the keep rules, but a limit goes by each site's running time.
- **Fix.** Every keeper applies limits, or every member if there is no keeper. The keep rules stay with the first. A retirement's date stops counting 30 days after its running time has passed.
- **Test.** `TestEveryKeeperAppliesALimit`, `TestAHostWithoutKeepersHasAppliers` and `TestWhatALimitEnds`.
- **Cost.** Each keeper plans the datasets that have a limit, and two may record the same expiry.
