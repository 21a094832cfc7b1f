# A QED, VHD, VHDX or compressed qcow image that lacks its last bytes is saved wrong

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** Such a backing file has lost part of its last sector, or in QED of its last cluster. The backup exits 0, with zeros or garbage there.

**Cause:** `checkWhole` left these formats to QEMU, which rounds a file's size up.

**Fix:** The data of QED and VHD must map within the file, a VHDX file must be whole sectors, and each compressed cluster of qcow must end within the file.

**Test:** `TestAnImageThatLacksItsLastBytesIsNotWhole`.

**Cost:** One more pass over the tables of such an image.
