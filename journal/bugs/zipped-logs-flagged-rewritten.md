# Logs that rotation had compressed were flagged as rewritten

**Found by:** The model that changed the measure of a rewrite, trying it on ordinary hosts.

**Showed as:** After a busy day and a quiet one, every backup of a folder of logs was `rewritten`.

**Cause:** Most of the text was gone, and gzip files had taken its place, which is just what ransomware leaves.

**Fix:** Before it flags a loss, the site opens up to 256 new gzip files. An old file with which one begins is not lost. Other compressors are not recognised. A job that usually renews two fifths of its content may also lose more, if compressible data takes its place.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** Those reads, on a night that would otherwise look suspect.
