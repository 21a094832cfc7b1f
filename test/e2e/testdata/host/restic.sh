# Needs: root restic jq rsync setfacl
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

# import NAME FOLDER ARGUMENTS... has restic back up from that folder, as a host of its own, and copies that snapshot.
import() {
	(cd "$2" && restic -q backup --host "$HOST-$1" "${@:3}") || [ $? = 3 ]
	"$examples/import-restic" --host "$HOST-$1"
}
files() { meshvault ls latest --recursive --json --host "$HOST-$1" | jq -r 'select(.type and .type != "dir") | .path' | sed "s|^$here/||" | xargs; }

mkdir -p srv/{shop/shop,cache,mail} cache
echo orders >srv/shop/db
echo code >srv/shop/shop/settings
echo live | tee srv/cache/c srv/mail/m

# A folder that holds one of its own name, a source that was left out, and sources that were named in different ways.
import dot srv/shop .
same "$(files dot)" "srv/shop/db srv/shop/shop/settings"
# restic does not record the folder "." itself, so a restore leaves that as it is.
chown 4001 srv/shop
chmod 750 srv/shop
rm srv/shop/db
meshvault restore "latest:$here/srv" --host "$HOST-dot" --target srv
same "$(stat -c '%a %u' srv/shop) $(cat srv/shop/db)" "750 4001 orders"
mkdir -p solo/solo
echo code >solo/solo/settings
exits 1 "say --named-as" import solo solo .
same "$(meshvault snapshots --json --host "$HOST-solo")" "[]"
"$examples/import-restic" --named-as dot --host "$HOST-solo"
same "$(files solo)" solo/solo/settings
exits 1 "say --named-as" import named srv shop
"$examples/import-restic" --named-as=name --host "$HOST-named"
same "$(files named)" "srv/shop/db srv/shop/shop/settings"
import excluded . "$here"/srv/* --exclude cache
same "$(files excluded)" "srv/mail/m srv/shop/db srv/shop/shop/settings"
import mixed srv shop "$here/srv/mail"
same "$(files mixed)" "srv/mail/m srv/shop/db srv/shop/shop/settings"
exits 1 "can't tell" import unclear srv/shop . "$here/srv/mail"

# What restic left out is in no backup, so --delete must spare it.
import partial . "$here/srv" --exclude cache
exits 0 "deletes nothing" meshvault restore "latest:$here/srv" --host "$HOST-partial" --target srv --delete
test -e srv/cache/c

# Nothing of this machine gets into the copy: no user's name, no inherited ACL, and no disk's bytes.
mkdir scratch
setfacl -d -m u:4001:rwx scratch
truncate -s 1M own.img
loop=$(losetup --find --show own.img)
trap 'losetup -d "$loop"' EXIT
cp -a "$loop" srv/mail/disk
TMPDIR=$here/scratch import foreign . "$here/srv/shop" "$here/srv/mail/disk"
meshvault restore "latest:$here/srv" --host "$HOST-foreign" --target foreign
test -b foreign/mail/disk
same "$(getfacl --skip-base --recursive foreign)" ""
same "$(meshvault ls latest "$here/srv/shop/db" --json --host "$HOST-foreign" | tail -1 | jq -r '.user // ""')" ""

# A copy that was forgotten is not made again.
meshvault forget "$(meshvault snapshots --json --host "$HOST-dot" | jq -r '.[0].id')"
same "$("$examples/import-restic" --host "$HOST-dot")" ""

# Nor is one that restic has given another ID along with a tag.
restic -q tag --host "$HOST-dot" --add kept
same "$("$examples/import-restic" --host "$HOST-dot")" ""
