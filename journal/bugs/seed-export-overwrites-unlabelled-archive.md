# `seed export` overwrote an archive that had lost its labels

**Found by** a model that wrote none of the code.

**How it showed.** `export` refused such a folder. `seed export` exited 0, and wrote over the first volume.

**Cause.** The two commands each made their own writer, and only one looked for volumes first. Both also overwrote the later volumes of a folder whose label was an old copy.

**Fix.** `newWriter` is the only way to write to a folder. It refuses one that has files and no label, or more uncounted files than a stopped export leaves.

**Test.** `TestNoExportOverwritesWhatItsLabelDoesNotCount` in `test/offline`.

**Cost.** None.
