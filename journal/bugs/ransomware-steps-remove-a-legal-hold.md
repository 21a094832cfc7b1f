# The steps after ransomware removed a legal hold

A model that wrote none of the code found it.

- **How it showed.** `hold --remove --host` also ended an older hold, and a policy took its snapshot.
- **Cause.** A hold had no reason of its own, so a removal ended all of them.
- **Fix.** A hold's record has its reason, and a removal ends only the holds with the same one. The record lasts as long as the hold, so no table was needed. The manual's steps give a reason, which also spares holds from release 0.6.
- **Test.** `TestRemovingAHoldEndsNoOther`.
- **Cost.** A new key in records, from format 7 on. A script that holds with `--reason` must remove with it.
