# A site that was cut off silenced the alert for ransomware

**Found by** a model that wrote none of the code.

**Showed as** no `MeshvaultHostsNeedALook` for a host that two sites of three called `rewritten`.

**Cause.** The rule took the minimum over all sites. That is right for `late`, of which a cut-off site sees too much. It sees too little of every other finding.

**Fix.** The maximum, for all but `late`.

**Test.** `HostsNeedALook` in `alerts_test.yml`, which used to expect the silence.

**Cost.** A cut-off site can keep the alert on after the host has been put right.
