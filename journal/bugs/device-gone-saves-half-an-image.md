# A device that went away was saved as a short image

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0, and an image with a small part of the 400 MiB.

**Cause:** The kernel gives an unplugged device the size zero, so a read returns no bytes and no error. That was taken for the end.

**Fix:** The reader notes the size at the start. An end before that, or a device of no bytes, is an error, so the device is named as not saved.

**Test:** `TestDeviceThatEndsEarlyIsAnError` in `internal/host/scan`, and `test/e2e/testdata/host/listed-devices.sh`.

**Cost:** None. macOS does not tell the size this way, so there only an empty device is caught.
