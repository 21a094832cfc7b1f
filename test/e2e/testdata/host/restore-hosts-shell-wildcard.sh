# A shell expands db/*, so each set of names is a job of its own. A name that was deleted stays deleted.
# It may also have been a dump that was cleared away once saved, so the restore names it and is doubtful.
mkdir db other
echo rows >db/shop
echo log >db/shop-wal
echo text >other/file
restored() {
	exits "${3:-3}" "" meshvault restore-hosts "$HOST" --target "$1"
	same "$(cd "$1/$HOST/default$here" && find . -type f | sort | xargs)" "$2"
}
backup "$here"/db/*
restored again "./db/shop ./db/shop-wal" 0
backup other
rm db/shop-wal
backup "$here"/db/*
restored first "./db/shop ./other/file"
grep "doubtful .* is not restored, .*db/shop-wal" .out
restored again "./db/shop ./other/file"

# The name comes and goes, and the backup that first missed it is forgotten.
echo log >db/shop-wal
backup "$here"/db/*
restored second "./db/shop ./db/shop-wal ./other/file" 0
rm db/shop-wal
id=$(backup "$here"/db/* --json | grep -oE '"id":"[0-9a-f]+"' | cut -d'"' -f4)
backup "$here"/db/*
meshvault forget "$id"
restored third "./db/shop ./other/file"

# A job that names less, while the rest is still there, replaces nothing. Nor does one that shares no source.
echo rows >db/stock
backup "$here"/db/*
backup db/shop
restored fourth "./db/shop ./db/stock ./other/file"
rm other/file
echo text >other/dump
backup other/dump
mv other/dump other/next
backup other/next
restored fifth "./db/shop ./db/stock ./other/dump ./other/file ./other/next"
grep "doubtful .* brings back .*other/dump" .out
