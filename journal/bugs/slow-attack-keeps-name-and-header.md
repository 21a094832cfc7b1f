# Ransomware that works slowly on files which never compressed, and leaves them looking edited or replaced, is not noticed, and a policy expires every good snapshot

**Found by:** The fixer of `kept-header-hides-renamed-photos`, from the code.

**Kind:** loss

**Promise:** A policy keeps the last good snapshot while newer ones are worse (docs/retention.md).

**Showed as:** Before each of 20 backups, five of 100 JPEGs were encrypted behind their first 64 bytes, and grew by 4 KiB. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. By the code the same goes for files that get an unrelated name but keep their header and ending, for files that move to another existing folder, and for an attack among a crowd of edited files of the same size.

**Cause:** Such a file has a known signature, does not compress, and shares no chunk with its old version. That is also true of a photo or a Word file that was edited. Only decoding the format could tell them apart, and an attacker who knows the rule can write a valid file too. Three rounds of rules in `internal/front/cipher.go` each moved this edge, and none removed it.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period.

**Fix:** None yet. Keeping the last snapshot from before any steady replacement of such files would be safe, but would keep one for up to a year on every host whose users edit documents.
