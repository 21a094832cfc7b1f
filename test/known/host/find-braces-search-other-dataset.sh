#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The first name of the paths differs, as /home and /etc do.
mkdir etc home && echo a >etc/hosts && echo b >home/thesis
save --dataset home home --map-path home=/home >/dev/null && save --dataset system etc --map-path etc=/etc >/dev/null || setup "no backup"

patterns=('/{home,srv}/thesis')
control && patterns=(/home/thesis /srv/thesis)
meshvault find -s latest --host web "${patterns[@]}" >found 2>find.log || right "find refuses"
cat find.log
grep -q thesis found && right "the file is found"
grep -q warning find.log && right "find warns"
wrong "exit 0 and \"$(tail -1 find.log)\" for a file that ls latest shows"
