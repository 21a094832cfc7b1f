#!/usr/bin/env bash
. "$(dirname "$0")/../lib/case.bash"

# One file moves among 200 folders during a backup, and afterwards into a folder that was quiet. Then the snapshot is
# restored over the queue with --delete. CONTROL: the file moves once during the backup.
cd "$W" || setup "no scratch folder"
mkdir -p queue/{0..199} queue/finished
touch queue/{0..199}/other{1..10} queue/0/job
# About one backup in eight misses the file.
for _ in $(seq $((CONTROL ? 20 : 400))); do
	python3 - "$CONTROL" <<'EOF' &
import pathlib, random, sys
job, moving = next(pathlib.Path("queue").glob("*/job")), pathlib.Path("moving")
moving.touch()
while moving.exists():
    job = job.rename(f"queue/{random.randrange(200)}/job")
    if sys.argv[1] == "1":
        break
EOF
	mover=$!
	until [ -e moving ]; do sleep .01; done
	meshvault backup -q --host web queue 2>/dev/null
	code=$?
	rm moving
	wait "$mover"
	[ "$code" = 0 ] || [ "$code" = 3 ] || setup "the backup exits $code"
	meshvault ls latest --host web >listing || setup "the snapshot can't be listed"
	if [ "$code" = 3 ] || grep -q '/job$' listing; then continue; fi
	mv queue/*/job queue/finished/
	meshvault restore -q "latest:$W/queue" --host web --target queue --delete || setup "the restore fails"
	[ -n "$(find queue -name job)" ] || wrong "the backup exits 0 without the file, and restore --delete removes it"
done
right "the file is saved, or restore --delete leaves it"
