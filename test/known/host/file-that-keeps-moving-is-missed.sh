#!/usr/bin/env bash
. "$(dirname "$0")/../lib/case.bash"

# 200 files move among 200 folders all the time, as in a busy queue. CONTROL: each moves once in a backup.
cd "$W" || setup "no scratch folder"
mkdir -p queue/{0..199}
for i in {0..199}; do touch "queue/$i/job$i" "queue/$i/"other{1..30}; done
for _ in $(seq 20); do
	python3 - "$CONTROL" <<'EOF' &
import pathlib, random, sys
jobs = list(pathlib.Path("queue").glob("*/job*"))
pathlib.Path("moving").touch()
while True:
    jobs = [job.rename(f"queue/{random.randrange(200)}/{job.name}") for job in jobs]
    if sys.argv[1] == "1":
        break
EOF
	mover=$!
	until [ -e moving ]; do sleep .01; done
	meshvault backup -q --host web queue 2>/dev/null
	code=$?
	kill "$mover" 2>/dev/null
	wait "$mover"
	rm moving
	saved=$(meshvault ls latest --host web 2>/dev/null | grep -o '/job[0-9]*$' | sort -u | wc -l)
	[ "$code" = 0 ] || [ "$code" = 3 ] || setup "the backup exits $code"
	[ "$code" = 3 ] || [ "$saved" = 200 ] || wrong "the backup exits 0 with $saved of 200 files"
done
right "each backup has every file, or exits 3"
