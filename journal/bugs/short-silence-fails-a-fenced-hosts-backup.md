# Six seconds of silence failed a fenced host's backup

**Found by** a model that wrote none of the code.

**Showed as** exit 10 and "no site inside the fence answers", after a silence of six seconds at the only site inside.

**Cause.** Sites outside the fence were taken out of a site's `Fallbacks`, and left in its `Others`, by which silence is judged.

**Fix and test** are those of [the dump](short-silence-fails-a-dump.md).

**Left.** A site that is full still counts as one that could take the backup, since a host learns that only by asking it.
