# A qcow2 image on a device that was too short was saved with zeros

**Found by** a model that wrote none of the code.

**Showed as** exit 0, with zeros for all that the device lacked.

**Cause.** Only plain files were checked for a lost end.

**Fix.** A device is checked too, as an image or as a data file.

**Test.** `TestBackups/a_device_that_is_too_short`.

**Cost.** Its tables are read twice more.
