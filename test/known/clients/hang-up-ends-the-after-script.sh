#!/bin/bash
# At a terminal, the shell passes a hang-up on to a backup's job during its `after` script. CONTROL: there is no terminal.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir srv && echo x >srv/f || setup "no folders"
printf '[[job]]\nname = "j"\npaths = ["srv"]\nafter = "touch begun; kill -s HUP -- -%s; touch thawed"\n' "\$PPID" >job.toml
backup="exec env --default-signal meshvault backup -q --host web --config job.toml"
if control; then setsid -w sh -c "$backup"; else script -qec "$backup" /dev/null; fi </dev/null
[ -e begun ] || setup "the script did not run"
[ -e thawed ] && right "the script has run to its end"
wrong "the script is ended halfway"
