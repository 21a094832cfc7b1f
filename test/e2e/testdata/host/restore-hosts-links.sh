# A job that went through a symlink keeps its files under a newer job that has only the link.
mkdir -p srv/app/logs disk/data
echo text | tee disk/data/shop.db srv/conf >srv/app/logs/today
ln -s "$here/disk/data" srv/data
back=out/$HOST/default$here/srv
backup "$here/srv/data/"
backup srv
for flag in --delete --delete --delete=false; do
	exits 0 "not the link to $here/disk/data" meshvault restore-hosts "$HOST" --target out --verify $flag
	test ! -L "$back/data"
	same "$(cat "$back/data/shop.db")" text
done

# A folder that has become a link since gives way, on the first run and on the next.
mv srv/app/logs srv/app/logs-2027
ln -s logs-2027 srv/app/logs
backup srv/app
for target in out out fresh fresh; do
	meshvault restore-hosts "$HOST" --target $target --verify --delete
	diff -r --no-dereference srv/app "$target/$HOST/default$here/srv/app"
done
meshvault restore-hosts "$HOST" --target plain --verify

# A job's own folder stays, and since it may be out of date the summary says so.
mv srv/app srv/app-2
ln -s app-2 srv/app
backup "$here"/srv "$here"/disk
exits 3 "" meshvault restore-hosts "$HOST" --target out --verify --delete
grep "doubtful.*not the link to app-2" .out
