# `latest` refused a private file that two datasets name

**Found by:** A model that wrote none of the code.

**Showed as:** Two jobs name the same file of mode 600. `dump latest` fails, and asks for `--dataset`.

**Cause:** Nothing told it from [a disk or a stream](latest-restores-another-machines-disk.md).

**Fix:** Its entry has an optional field that says so. A mark on disks and streams instead would have made those of release 0.4 pass for files.

**Test:** `TestBackups`: `two datasets with one path`.

**Cost:** Three bytes for each such source. If release 0.4 made both snapshots, they still need `--dataset`.
