#!/bin/bash
# At a terminal, Ctrl-C comes while the first of two jobs runs `after`. CONTROL: while it runs `before`.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir srv && echo x >srv/f || setup "no folders"
hook=after
control && hook=before
printf '[[job]]\nname = "%s"\npaths = ["srv"]\n%s = "%s"\n' one $hook "touch begun; read typed </dev/tty" two before "touch second" >job.toml
await() { for _ in $(seq 1200); do [ -e "$1" ] && return; sleep .1; done; }
{ await begun; printf '\3\n'; await ended; } | {
	env --default-signal script -qec "exec meshvault backup -q --host web --config job.toml" /dev/null
	touch ended
}
[ -e begun ] || setup "the script did not run"
[ -e second ] && wrong "Ctrl-C is lost, and the next job starts"
right "the run is interrupted"
