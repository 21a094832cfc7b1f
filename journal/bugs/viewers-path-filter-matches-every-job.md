# A viewer's `snapshots --path` listed every job

**Found by** a model that wrote none of the code.

**Showed as** snapshots of `/etc` for a path that the host had never saved.

**Cause.** The command filtered by the paths in the reply, and since [viewers get none](viewer-reads-names-that-a-glob-matched.md), all matched.

**Fix.** The site filters too, before it hides the paths.

**Test.** `TestAViewerCannotTestAGuessOfAPath`, since a viewer [is now refused](viewer-confirms-a-guessed-source.md).

**Cost.** None.
