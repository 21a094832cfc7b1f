# Once the old machines of a rebuilt site are back, `forget` says at random that the site knows of no such snapshot

**Found by** CI, in which `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown` failed.

**Showed as** With a profile that has the addresses of both sets of machines, `forget` of a snapshot that was just saved exits 1. Twenty copies of the test at once showed it in about two runs of five. It had passed the one full run before the hand-in by chance. `snapshots`, `trash`, `gc`, `check`, `usage`, `policy list` and `credential list` were answered by either set too, with exit 0.

**Cause** Each handler had to remember to refuse at superseded machines, and only those of backups, of node changes and of the last step of `forget` did. The first step of `forget`, which turns a prefix into an ID, did not. My first guess was that the test used a snapshot before gossip had brought it. That was wrong: the test was right.

A twin was in the client. After one refusal it gave each other address one try, so a present machine that was busy or in an election ended the command with the old machines' message.

**Fix** One rule at the node's door (`Mux.Screen`): old machines refuse every call of a host or an operator, but for a short list about the machines themselves and reads by snapshot ID. The client goes on trying the other addresses for as long as an election takes.

**Test** `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown` now puts twelve commands to the old machines alone, so it fails every time without the fix. `TestAnOldMachinesRefusalDoesNotEndTheWaitForTheOthers`.

**Cost** Snapshots can no longer be listed at old machines. A call to a retired site with a paused node takes four seconds to move on, not one.
