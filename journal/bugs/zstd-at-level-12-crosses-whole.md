# A dump from zstd at levels 10 to 12 can cross whole every night

This bug is open. A model that wrote none of the code found it.

- **How it shows.** Twenty changed rows sent all 7 MB at level 12, and 25 kB at level 9. With two versions of zstd installed, level 10 was enough. The bytes restore rightly.
- **Cause.** The search for the encoder gives up after four guesses that pass the trial of the first block. Levels 9 to 12 often share that block, so the tries go to levels 9 and 10. No recent fix is known to have caused it.
- **Fix.** None yet. A trial build that allowed 40 misses sent 42 and 31 kB. Guesses could instead be tried on enough blocks to differ.
- **Test.** `test/known/run storage/zstd-at-level-12-crosses-whole`.
