# An interrupted `policy floor --off` undid a later `--on`

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** a snapshot that expired although the last command had turned its host's floor on. An earlier `--off` for an overlapping pattern had waited at a paused node.

**Cause.** A late change was refused only if the same pattern had changed since its command began.

**Fix.** A switch is refused if any switch has arrived since. A command that still runs looks again and repeats it.

**Test.** `TestALateSwitchOfTheFloorUndoesNoLaterOne`.

**Cost.** None.
