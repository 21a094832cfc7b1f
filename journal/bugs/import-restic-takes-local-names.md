# An imported snapshot named the importing machine's users as owners

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** files that `--ownership-by-name` gave to the wrong user.

**Cause.** `backup` looked the numbers up on the machine where it ran.

**Fix.** `backup --time` records no names, so a restore goes by the numbers.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** restic's own names are not carried over, and imports that are already stored keep the wrong ones.
