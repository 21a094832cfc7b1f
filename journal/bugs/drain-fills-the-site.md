# A drain that could not fit filled the site

**Found by** A model that wrote none of the code.

**Showed as** At 60% of four nodes, a drain coded packs anew until the other three were full. The site then refused all backups.

**Cause** Nothing asked whether the data fits on the nodes that stay.

**Fix** One estimate, in `repair/fit.go`, refuses the command and pauses a drain that has ceased to fit. `status` says how much room is lacking. A site that is full already may still swap a node for another.

**Test** `TestADrainThatWouldFillTheSiteIsRefused` and `TestADrainMovesNothingUnlessAllOfItFits`.

**Cost** The estimate counts garbage, so a drain may need a `gc` first. It adds up the nodes' room, and so can be too hopeful where their sizes differ much.
