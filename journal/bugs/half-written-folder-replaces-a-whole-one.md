# A half-written folder replaced one that was saved whole

**Found by** a model that wrote none of the code.

**Showed as** exit 0 with a mixture of two dumps.

**Cause.** One file that was renamed into place won its name, and took the rest of the new folder with it.

**Fix.** In a folder that was made under its path during the backup, a new file has no claim on a saved name.

**Test.** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`.

**Cost.** A compressed copy of a missed file is left out if it has a saved name in such a folder.
