# A node that was cut off from its site raised no alert of its own

**Found by** a model that wrote none of the code.

**Showed as** no `MeshvaultNodeDown` for a node that `status` called down.

**Cause.** The rule took the maximum over all nodes' views, and the node called itself up.

**Fix.** A node without a leader has no say while another has one.

**Test.** `NodeCutOff` in `alerts_test.yml`.

**Cost.** None.
