# Two tests fail on a machine with twenty times more work than cores

**Found by** Running all packages again and again beside other work.

**Showed as** `TestRecoverGoesOnWithoutAVoter` gave up on a voter whose disk "holds a history that the site has abandoned". `TestALeaderThatAloneCannotReachTheOtherSiteGivesWay` was told "nodes that hold part of the snapshot have stopped answering; try again". Each failed once.

**Cause** Both were the tests' own. The first took for granted that the killed voter had not synced its last commit as applied. If it has, refusing the disk is right, and a real node then starts empty. I infer this from the position in the log of the failure, and did not reproduce it. In the second, `meshtest.Admit` did not repeat a commit that the gate calls busy, as every host does.

**Fix** The first accepts the refusal only if the disk has that commit as applied, and then wipes the node. `Admit` repeats a busy commit and nothing else.

**Test** Those two.

**Cost** None.
