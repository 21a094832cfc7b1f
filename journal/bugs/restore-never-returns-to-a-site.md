# A restore or dump never asked a site again that was away once

**Found by** A model that wrote none of the code, testing the host's commands.

**Showed as** A dump exited 10 when the second site went away, although the first had come back.

**Cause** A site was given up for the life of the command.

**Fix** A read that no site has answered goes round once more, and one that lacks a chunk tries a site that was given up once a minute. My first version passed its unit test and failed the script: a read in flight skipped the site that a concurrent read had just taken back.

**Test** `TestASiteThatWasAwayIsAskedAgainWhenTheOtherFails`.

**Cost** A command that has lost all sites takes one more timeout to say so.
