# A qcow backing file that was cut at a table was saved with zeros

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and zeros for two thirds of the disk.

**Cause.** A lost table reads as empty, and so names no data past the end. Only the tables of qcow2 were checked.

**Fix.** Those of version 1 must lie within the file too.

**Test.** `TestAQcowImageThatIsCutAtATableIsNotWhole`.

**Cost.** One read of the first table.
