# After the founders were rebuilt empty at their addresses, the first added node and the later ones disagreed on what they were

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** A site had grown from three nodes to nine. The founders were rebuilt from an old kit on empty disks, and formed a site before the six started. `status` said that the earlier data was on s0-4 alone, and that emptying that node gives it up. The other five took themselves for old machines, and waited for s0-4 to restart their site.

**Cause:** `disowns` spared a node whose list of founders equals the rebuilt site's, which only the first added node's does. It disowned the later ones for their data.

**Fix:** A rebuild that moves no node disowns no added node, as the manual says. All of them keep their data and wait, and `status` names them all, with both ways out.

**What failed:** Disowning the first one too. The six then ran as a second site of the same name, and the founders no longer said where the earlier data was.

**Test:** Two cases of `TestWhichNodesARebuildLeavesBehind`.

**Cost:** The other sites do not fetch from such nodes by themselves. The operator takes one of the two ways.
