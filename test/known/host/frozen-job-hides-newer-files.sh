#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job's before script freezes a copy of srv, and then takes a while. Meanwhile the orders change, and
# a job for srv/db is confirmed. CONTROL: that job is confirmed just after the first one.
mkdir -p srv/db
echo old >srv/db/orders
mkfifo frozen go
cat >job.toml <<END
[[job]]
name     = "default"
before   = "cp -a srv copy; echo >frozen; cat go"
paths    = ["$W/copy"]
map-path = "$W/copy=$W/srv"
END
meshvault backup -q --host web --config job.toml &
nightly=$!
cat frozen >/dev/null
sleep 1
echo new | tee srv/db/orders >srv/db/invoice
control || save "$W/srv/db" >/dev/null || setup "no backup"
true >go
wait $nightly || setup "no backup"
! control || save "$W/srv/db" >/dev/null || setup "no backup"

meshvault restore-hosts web --target all 2>restore.log || right "restore-hosts is in doubt"
meshvault restore "latest:$W/srv/db" --host web --target one 2>>restore.log
cat restore.log
grep -q warning restore.log && right "there is a warning"
got=$(cat "all/web/default$W/srv/db/orders" one/orders | xargs)
[ "$got" = "new new" ] && right "the newer files are back"
wrong "exit 0 and no warning; the orders of restore-hosts and latest are: $got; restore-hosts has only: $(cd "all/web/default$W/srv/db" && echo *)"
