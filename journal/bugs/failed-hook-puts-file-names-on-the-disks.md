# What a failed hook said, with its file names, was in plain text in every node's data folder

**Found by:** A model that wrote none of the code.

**How it showed:** `grep` found a file's name, from a hook's standard error, in the data folders of all six nodes of two sites.

**Cause:** The message was a plain string, and each way out had its own list of what may name a file. The lists for viewers and fences had it, and the one for the disks did not. A job's patterns were in none but the viewers' and the audit log's.

**Fix:** Such text is a `redact.Text`, which every reply to a viewer and every log line hides by its type. `catalog.Names` seals it for the disks and applies the fences, for the audit log, failures and jobs alike. It is sealed before it is proposed, since the Raft log is on the disks too. Equal texts have equal seals, so repeated failures and equal jobs from both sides of a cut are still recognised.

**Test:** `TestNoDiskOrLogOfANodeShowsAJobsPatternsOrItsFailure` and `TestTextIsHiddenFromViewersAndLogs`.

**Cost:** New fields of format 7, with 28 bytes for each seal. What was stored earlier stays plain, as does all until every site uses that format. `api.Run.Message` is still a string that hides itself, since a viewer may see that of a partial run.
