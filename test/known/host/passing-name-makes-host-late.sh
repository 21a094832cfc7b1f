#!/usr/bin/env bash
# A host has one job, /home/*, which matches one more name for two backups. It never misses a backup, and must not be `late`.
# In the control the name stays.
. "$(dirname "$0")/host.bash"

night() { sleep 1 && save "$W"/home/* >/dev/null || setup "a backup failed"; }
mkdir -p home/ann home/bob && echo thesis >home/ann/thesis
meshvault expect web --within 5s >/dev/null || setup "no expectation"
night; night
mkdir home/guest
night; night
control || rmdir home/guest
for _ in $(seq 7); do night; done

meshvault report --all --json | jq -e '.datasets[] | select(.host == "web")' >row || setup "no report"
cat row >&2
jq -e '.findings | index("late")' row >/dev/null || right "the host is not late"
wrong "the host is late, although its only job has just run"
