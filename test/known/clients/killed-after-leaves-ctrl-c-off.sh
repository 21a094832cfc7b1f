#!/bin/bash
# At a terminal, a backup is killed during its `after` script. CONTROL: it is not.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir srv && echo x >srv/f || setup "no folders"
signal=KILL
control && signal=CONT
printf '[[job]]\nname = "j"\npaths = ["srv"]\nafter = "kill -s %s %s"\n' $signal "\$PPID" >job.toml
script -qec "meshvault backup -q --host web --config job.toml; stty -a >modes" /dev/null </dev/null
[ -s modes ] || setup "no modes"
grep -q 'intr = ^C' modes && right "Ctrl-C works"
wrong "the terminal is left with Ctrl-C off"
