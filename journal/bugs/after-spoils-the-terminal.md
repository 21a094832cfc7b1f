# At a terminal, `after` lost a Ctrl-C, left the key off, or died of a hang-up

**Found by** a model that wrote none of the code, testing [an earlier fix](ctrl-c-kills-the-after-script.md).

**Showed as** three faults. After a Ctrl-C during `after`, the next job started. A backup that was killed then left its terminal without Ctrl-C. A hang-up ended the script halfway.

**Cause.** The script stayed in the backup's process group, and the terminal's Ctrl-C was turned off meanwhile.

**Fix.** The keys stay as they are, which ends the first two. A fix for the hang-up [was undone](../after-at-a-terminal.md).

**Test.** `TestACommandThatRunsThroughCanUseTheTerminal`.

**Cost.** Ctrl-C ends the script again, as a hang-up still does.
