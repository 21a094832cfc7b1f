# An agent of 0.6 refused a long disputed job

**Found by:** A model that wrote none of the code.

**Showed as:** The host saved nothing, where with sites of 0.6 it ran one version.

**Cause:** The site sent both versions merged, and an agent of 0.6 applies the limit for one job to that. [The fix for long disputed jobs](long-disputed-job-drops-one-side.md) caused it.

**Fix:** An agent says in its poll that it takes such unions. Any other gets one version, as from a site of 0.6.

**Test:** `test/fixed/run agents/long-disputed-job-never-runs-on-an-older-agent`, and `TestAnAgentTakesBothOfTwoLongVersions` in `internal/admin/jobs`.

**Cost:** Until it is upgraded or the job is set again, such a host saves only one version's paths. `status` warns of the dispute.
