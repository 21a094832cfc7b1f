# A step of `before` went on after `after` had run

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** After SIGTERM, `after` ran first, and the step then froze the database for good.

**Cause:** Only the shell was signalled and awaited.

**Fix:** `before` runs in a process group of its own. On an interruption the group gets SIGTERM, and after ten seconds SIGKILL, and `after` waits for it to end.
In the foreground of a terminal a group of its own could not ask for a password. There Ctrl-C reaches every step, and the backup waits for the script.

**Test:** `test/e2e/testdata/host/stopped-before.sh`.

**Cost:** An interruption may take up to 20 seconds more. A step that leaves the group, as a daemon does, is not ended.
