# The site had noticed ransomware, and no command said so

**Found by:** A model that wrote none of the code, playing an administrator.

**Showed as:** After an attack on the documents of 100 hosts, the site kept a last good snapshot for 200 of 200 datasets. `report` flagged 90, and `restore-hosts` called the other 110 `restored`.

**Cause:** Only a loss of four fifths was a flag. A lesser one was stored in the verdict, and read by policies alone.

**Fix:** Such a verdict is the finding `suspect`, and makes a restore `doubtful`. `--last-good` follows the verdict to the newest kept snapshot whose own verdict has nothing against it. The first try showed every kept snapshot. Then deleting 3 files of 23 made a restore doubtful, as did the second night of any job of dumps: 31 of the detector's ordinary stories keep a snapshot at some time. So a verdict now says which losses may be an attack, and 4 of the 31 are suspect, three of them for a first rotation of logs.

**Test:** `last-good.sh` in `test/e2e`, and `TestOnlyALossThatMayBeAnAttackIsSuspect`.

**Cost:** A large intended change is `suspect` for up to 100 backups, unless an operator forgets the snapshot before it. Until then `--last-good` goes back past it, since the site cannot tell it from the first step of an attack.
