# A drain that could not fit filled the site

**Found by** A model that wrote none of the code.

**Showed as** At 60% of four nodes, a drain coded packs anew until the other three were full. The site then refused all backups.

**Cause** Nothing asked whether the data fits on the nodes that stay.

**Fix** One estimate, in `repair/fit.go`, refuses the command and pauses a drain that has ceased to fit. `status` says how much room is lacking. A site that is full already may still swap a node for another.

**Test** `TestADrainThatWouldFillTheSiteIsRefused` and `TestADrainMovesNothingUnlessAllOfItFits`.

**Cost** The estimate counts garbage, so a drain may need a `gc` first. It does not weigh racks. Its first version added up the nodes' room, and a second tester filled a site with one large node. No node now counts for more than one shard of each pack.
