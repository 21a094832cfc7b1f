# `image restore` takes about 400 MB for a scattered sparse disk

This bug is open. A model that wrote none of the code found it.

- **How it shows.** A disk of 30 GiB with a little data in each MiB took 374 to 412 MB, where the manual says under 256. `restore` wrote the same file in 168.
- **Cause.** The command doubles the limit on the heap, with `boundMemoryOf(2)`. No recent fix is known to have caused it.
- **Fix.** None has been tried. The limit of `restore` may do.
- **Test.** `test/known/run clients/image-restore-passes-its-memory-limit`.
