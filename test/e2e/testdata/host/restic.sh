# Needs: restic jq rsync
# A repository of several years moves in, after the host has begun to back up here.
export RESTIC_REPOSITORY=$here/repository RESTIC_PASSWORD=secret
restic -q init
mkdir -p data/private years
head -c 300000 /dev/urandom >data/large
chmod 700 data/private
ln -s large data/link
for year in 2023 2021 2022; do
	echo "$year" >data/private/year
	echo "$year" >"data/report of $year"
	ln -f data/large "data/twin-$year"
	restic -q backup "$here/data" --host "$HOST" --time "$year-12-31 23:00:00" --tag yearly
	cp -a data "years/$year"
done
(cd data && restic -q backup . --host "$HOST-relative" --time "2020-06-01 12:00:00")
echo today >data/private/year
backup data

"$examples/import-restic" --host "$HOST"
same "$("$examples/import-restic" | cut -d' ' -f4)" "$HOST-relative,"
same "$(count) $(count --tag yearly)" "4 3"
for year in 2021 2022 2023; do
	restore "$((year + 1))-03-01:$here/data" --target "back-$year"
	same "$(rsync -naicH --delete "years/$year/" "back-$year/")" ""
done
same "$(dump latest "$here/data/private/year")" today
same "$(meshvault dump latest "$here/data/private/year" --host "$HOST-relative")" 2022
