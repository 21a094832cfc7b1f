# Needs: root mkfs.ext4 python3 jq
# 200 files move among 200 folders all the time. No snapshot that lacks one passes for a whole one, or displaces that.
disk ext4 queue # Other tests must not hear the flood of renames.
mkdir -p queue/{0..199}
for i in {0..199}; do touch "queue/$i/job$i" "queue/$i/"other{1..30}; done
meshvault policy floor --host "$HOST" --off --kit "$(dirname "$MESHVAULT_PROFILE")"
meshvault policy set "$HOST" --host "$HOST" --keep-last 1 --force
jobs_in() { meshvault ls "$1" --host "$HOST" | grep -o '/job[0-9]*$' | sort -u | wc -l; }
backup queue

python3 - <<'PYTHON' &
import pathlib, random
jobs = list(pathlib.Path("queue").glob("*/job*"))
pathlib.Path("moving").touch()
while pathlib.Path("moving").exists():
    jobs = [job.rename(f"queue/{random.randrange(200)}/{job.name}") for job in jobs]
PYTHON
until [ -e moving ]; do sleep .01; done
for _ in 1 2 3; do backup queue || same $? 3; done
rm moving
wait $!

meshvault policy apply --host "$HOST"
whole=$(meshvault snapshots --host "$HOST" --json | jq -r '.[] | select(.busy | not) | .id')
test -n "$whole"
for id in $whole; do same "$(jobs_in "$id")" 200; done
