# `dump --archive zip` dates a file of 1970 in 2098, without a warning.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** `dump` writes a folder as a zip archive, and warns of what an archive cannot hold.

**Showed as** A file of June 1970 has the year 2098 in the archive's date field, which Python's zipfile and other readers use. Files of reproducible builds often have such dates.

**Cause** `WriteZip` in `internal/host/browse/archive.go` passes the time to archive/zip, whose MS-DOS date wraps outside 1980 to 2107.

**Right result** Write the nearest date that the field can hold, as zip does, or warn.

**How to avoid it** Use tar.

**Test** `test/known/host/zip-dump-has-wrong-dates.sh`
