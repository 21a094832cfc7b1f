# A success of a job's old version hid that the agent refuses the new one

**Found by:** A model that wrote none of the code, by reading it.

**Cause:** The agent reported the refusal once, as a failure, and a success ends a job's failure.

**Fix:** After each run the agent names its old version again. The site sends the new one, and the agent refuses it anew.

**Test:** `TestARefusalOutlastsASuccess`.
