# A guest that started during a dump to its device went unnoticed

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a device that differed from the snapshot.

**Cause.** Only `image restore` looked for writers at its end.

**Fix.** That look is now in `rawfile.File.Flush`, which both use.

**Test.** `TestADumpFailsIfAWriterHasComeMeanwhile`.

**Cost.** One more look at the host's processes.
