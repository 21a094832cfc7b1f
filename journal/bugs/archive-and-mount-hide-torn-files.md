# An archive and a mount give no warning of a torn file

**Found by:** A model that wrote none of the code.

**Kind:** promise

**Promise:** A file that changed while it was read is named.

**Showed as:** Only `restore`, and `dump` of that one file, gave the warning.

**Cause:** Neither looked at the mark.

**Fix:** Both now warn.

**Test:** `TestAnArchiveNamesWhatIsTorn` and `TestATornFileIsNamedWhenItIsRead`.

**Cost:** None.
