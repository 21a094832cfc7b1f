# A repeated `seed export` trusted a volume that was cut short

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The export exited 0 and wrote nothing, with 1 of 10 MB on the disk.

**Cause:** It checked only that the volume's packs had a file, and believed the copy of their trailers.

**Fix:** The trailers tell how long the file must be. A shorter one is refused, as a missing one is. Damage within a file of the right length shows only at the import, which reads every byte.

**Test:** `TestAnExportPassesOverASiteThatIsRebuilding`.

**Cost:** None.
