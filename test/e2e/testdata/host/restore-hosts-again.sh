# A second run checks every file against the job that it belongs to.
mkdir -p srv/{db,www}
echo text | tee srv/{conf,db/table} >srv/www/page
back=out/$HOST/default$here/srv
again() { meshvault restore-hosts "$HOST" --target out --verify --delete "$@"; }
last() { backup --json "$@" | grep -oE '"id":"[0-9a-f]+' | tail -1 | cut -d'"' -f4; }
dump=$(last --stdin-from-command --stdin-filename "$here/srv/www/shop.sql" -- echo rows)
backup srv/db
backup srv --exclude "$here/srv/db"
again
echo junk | tee "$back"/{db/table,db/stray,www/shop.sql} >"$back/www/stray"
again
same "$(cat "$back"/{db/table,www/shop.sql})" "$(printf 'text\nrows')"
absent "$back/db/stray"
absent "$back/www/stray"

# A job that can't be had any more is not deleted, even on going back in time.
meshvault forget "$dump"
again
exits 3 "" again --before 2999-01-01
same "$(cat "$back/www/shop.sql")" rows
