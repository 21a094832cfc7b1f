# Of two changes to one quota, link limit or zone that are made while sites are apart, one is dropped without a word.

**Found by:** Reading the code.

**Kind:** broken promise

**Showed as:** Two `quota set fleet` commands exited 0, and only one was left when the sites met.

**Cause:** The catalog keeps one value for each setting. Only policies keep every version.

**Tried:** Nothing yet.

**How to avoid it:** Check such settings after the sites meet.

**Test:** `test/known/record/setting-changed-apart-is-dropped.py`
