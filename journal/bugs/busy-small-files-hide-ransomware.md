# On a host where thousands of small files change each day, slow ransomware is noticed late or never, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** Once files that don't compress give way to a new kind of file in their folder, a policy keeps the last snapshot from before. A backup with noise in place of four fifths of its JPEGs is *rewritten* (docs/retention.md).

**Showed as:** A host had 50 MB in 100 JPEGs, and 1.5 MB in 5,000 logs that each gained a line before each backup. Five photos were encrypted and renamed before each of 20 backups. In three runs the best snapshot that `--keep-last 3` kept had 70, 50 and 0 of the photos, and the last run flagged nothing. If the logs do not change, all 100 stay.

**Cause:** `census` in `internal/front/spoiling.go` looks at 32 of the changed files, chosen without regard to their size or to whether they still exist. Files that were merely edited fill that sample, which has one of the five photos in about one night of 30. Each night that it has none counts as intact, and becomes the base. If it does have one, that stands for over 150 photos, so the flag can also come too early.

**Fix:** `changeSample` in `internal/front/sample.go` samples files apart by six classes of size, and by whether they have kept their name. Each sampled file stands only for its class.

Small files that come and go hid an attack in two more ways. Renamed documents were found only by their numbers, so they are now paired one by one too, like photos. And a job that replaced most of its files each night was not checked for lost signatures at all.

**Not covered:** A crowd of edited files of the same size as those that are encrypted in place. A night on which the sample has none of the latter still counts as intact.

**Test:** `TestACrowdOfSmallFilesHidesNoRansomware`.

**Cost:** A comparison reads up to 384 first chunks and their successors instead of 32. One in which any file has vanished compares the changed parts of the trees twice more. A job that turns from gzip dumps to encrypted ones is flagged.
