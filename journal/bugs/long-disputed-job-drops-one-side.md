# If two versions of a disputed job had over 16 KiB of paths together, hosts saved only one

**Found by:** A model that wrote none of the code.

**How it showed:** The run was `saved` without any path of the other version.

**Cause:** The limit on what an operator sets was also the agent's, so the merge gave up and took one version. It has been so since central jobs began.

**Fix:** Agents check all but the size, and the merge always gives the union.

**Test:** `TestAnAgentTakesBothOfTwoLongVersions`.

**Cost:** An agent of 0.6 [still gets one version](long-disputed-job-never-runs-on-an-older-agent.md).
