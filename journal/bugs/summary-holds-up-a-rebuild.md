# A rebuild waited half a minute for its summary

**Found by** profiling [a mesh of the long drill's size](../core-recording.md#on-a-mesh-of-the-drills-size).

**Showed as** a destroyed site whose count of records to go did not move for 34 s, after 14,000 snapshots had been freed.

**Cause.** A summary of all settings goes ahead of the first record, and each page of 16 KB took a round trip and an entry of the log. Each snapshot that is freed within a night of its backup leaves a setting, for the quotas. A cut began the summary again.

**Fix.** A page doubles, up to 256 KB, after each that took under a quarter of the timeout. It halves after one that took over half. Release 0.5 ignores the request, and sends small pages.

**Test.** `TestTheSummarysPagesGrowOnlyWhileTheyAreQuick`.
