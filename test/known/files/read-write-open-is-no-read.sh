#!/bin/bash
# A saved database is archived by sqlite3, which opens it read-write, and deleted. The next is renamed into place. CONTROL: cp archives it.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir archive
sqlite3 srv/a/db "create table t(a); insert into t values('yesterday')"
echo 'import sqlite3; sqlite3.connect("srv/a/db").backup(sqlite3.connect("archive/db"))' >copy.py
copy='python3 copy.py'
control && copy="cp srv/a/db archive/db"
id=$(midway "$W/srv" "$copy; rm srv/a/db; sqlite3 srv/a/tmp 'create table t(a)'; mv srv/a/tmp srv/a/db; touch srv/z/lock; rm srv/z/lock")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back || setup "no restore"
grep -rqa yesterday back && right "the snapshot has the database that it had saved"
wrong "the backup exits 0 without the database that it had saved"
