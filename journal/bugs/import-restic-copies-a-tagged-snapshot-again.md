# `import-restic` copied a snapshot again after `restic tag`

**Found by** a model that wrote none of the code.

**Showed as** duplicates, and a forgotten snapshot that was listed again.

**Cause.** restic gives a snapshot a new ID when its tags change.

**Fix.** The script also goes by the snapshot's original ID. It still copies again a snapshot that was forgotten and has left the trash, since nothing remembers that.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** None.
