# An agent of 0.6 refuses a long disputed job

This bug is open. A model that wrote none of the code found it.

- **How it shows.** The host saves nothing, where with sites of 0.6 it ran one version.
- **Cause.** The site sends both versions merged, and an agent of 0.6 applies the limit for one job to that. [The fix for long disputed jobs](long-disputed-job-drops-one-side.md) caused it.
- **Fix.** None has been tried.
- **Test.** `test/known/run agents/long-disputed-job-never-runs-on-an-older-agent`.
