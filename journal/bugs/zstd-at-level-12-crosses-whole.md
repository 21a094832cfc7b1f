# A dump from zstd at levels 10 to 12 could cross whole every night

**Found by:** A model that wrote none of the code.

**Showed as:** Twenty changed rows sent all 7 MB at level 12, and 25 kB at level 9. With two versions of zstd installed, level 10 was enough. The bytes restored rightly.

**Cause:** The search for the encoder gives up after four guesses that pass the trial of the first block. Levels 9 to 12 often share that block, so the tries went to levels 9 and 10. No recent fix caused it.

**Fix:** After a wrong guess, the first block that it got wrong joins the trial, if that lies within 8 MiB of content. Guesses that write the same wrong bytes then fail the trial, and use up no tries. Allowing 40 tries had worked too, but each is a run over the whole piece, for every file that no encoder fits.

**Test:** `TestZstdLevelsThatBeginAlikeAreToldApart` in `internal/format/archive`, and `test/fixed/run storage/zstd-at-level-12-crosses-whole`. Two versions of zstd side by side were not tried.

**Cost:** After a wrong guess, each further trial compresses up to 8 MiB, and not half of one. Encoders that agree for a piece's first 8 MiB are still told apart only by the four tries.
