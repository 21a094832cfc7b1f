# An interrupted `policy floor --off` undid a later `--on`

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** a snapshot that expired although the last command had turned its host's floor on. An earlier `--off` for an overlapping pattern had waited at a paused node.

**Cause.** A late change was refused only if the same pattern had changed since its command began.

**Fix.** A switch is refused if one whose pattern may overlap has arrived since. A command that still runs looks again and repeats it. At first any switch counted, and a second tester showed that a distant operator then never got through beside a script that switched other hosts.

**Test.** `TestALateSwitchOfTheFloorUndoesNoLaterOne`.

**Cost.** Two patterns with wildcards always count as overlapping, so such commands can still make each other start again.
