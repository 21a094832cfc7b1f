# SIGQUIT skipped the `after` script

**Found by:** A model that wrote none of the code.

**Showed as:** After Ctrl-\ a backup ends at once, and leaves frozen or mounted what its `before` script had prepared.

**Cause:** Go's runtime ends a program at that signal.

**Fix:** During a job with an `after` script, the first SIGQUIT writes the stacks and then interrupts the backup.

**Test:** `TestTheScriptAfterOutlastsAHangupAndItsReader`.

**Cost:** None.
