# A wildcard's job that had lost nearly everything was not flagged

**Found by** a model that wrote none of the code.

**Showed as** `restored`, with exit 0 and 1 file of 42, after all that `/srv/*` had matched was replaced by a note.

**Cause.** Other matches make another job. `restore-hosts` had learnt to take equal wildcards for one job, and dropped the older snapshot. The detector had not, and compared nothing.

**Fix.** The detector also judges a job's first snapshot by what the same wildcards matched last. Only a flaw counts, since such jobs have no history to say what is usual. No rule or limit of the detector changed.

**Test.** `TestAWildcardIsJudgedByWhatItMatchedLast`.

**Cost.** One comparison for each backup whose wildcards match other names.
