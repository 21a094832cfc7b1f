# A source that another job can't find has not always been deleted. Such a source is restored, and doubtful if it may have been.
restored() {
	exits "$3" "" meshvault restore-hosts "$HOST" --dataset "$1" --target out
	same "$(cd "out/$HOST/$1$here" && find . -type f | sort | xargs)" "$2"
}
mkdir -p conf dumps srv/{db,www} stage/db disks/{1,2}/data
echo text | tee conf/file srv/{db,www}/file stage/db/file disks/{1,2}/data/file

# Each job deletes its dump once it has saved it.
for name in shop staff; do
	echo rows >dumps/$name
	backup --dataset dumps conf dumps/$name
	rm dumps/$name
done
restored dumps "./conf/file ./dumps/shop ./dumps/staff" 3
grep "doubtful .* brings back .*dumps/shop" .out

# The later job reads a copy that has only its own part.
backup --dataset staged srv/db srv/www
backup --dataset staged stage/db --map-path "$here/stage=$here/srv"
restored staged "./srv/db/file ./srv/www/file" 0

# A disk is not mounted.
backup --dataset disks disks/*/data
rm -r disks/2/data
backup --dataset disks disks/*/data
restored disks "./disks/1/data/file ./disks/2/data/file" 0

# The later job runs on another system, which has yet to get the rest.
backup --dataset moved srv/* --machine-name old
rm -r srv/www
backup --dataset moved srv/* --machine-name new
restored moved "./srv/db/file ./srv/www/file" 0

# Two jobs whose sources lie side by side, and a stream, leave no doubt.
echo text >srv/other
backup --dataset plain --stdin --stdin-filename dump.sql <conf/file
backup --dataset plain conf srv/db
backup --dataset plain conf srv/other
restored plain "./conf/file ./srv/db/file ./srv/other" 0
