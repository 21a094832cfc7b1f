# dump --target /dev/fd/N replaced the file behind the descriptor

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a log that lost its earlier lines after `dump --target /dev/fd/7 7>>log`.

**Cause.** The path was taken for a symlink to a plain file, which is replaced by a rename. The descriptor kept the old file.

**Fix.** A path that leads into `/dev/fd` is written through the descriptor. One that the program did not inherit is refused, since it may be its own connection or cache.

**Test.** `TestAsAnAdministratorWould/dump-descriptor`.

**Cost.** As on standard output, a dump that fails leaves what it had written.
