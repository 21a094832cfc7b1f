# A job that is saved after another has frozen its files has the newer ones, though it is committed first.
mkdir -p srv/db
echo old >srv/db/orders
touch -d yesterday srv/db/orders srv/db
cat >job.toml <<END
[[job]]
name     = "default"
before   = "cp -a srv copy && echo new | tee srv/db/orders >srv/db/invoice && meshvault backup --host $HOST $here/srv/db"
paths    = ["$here/copy"]
map-path = "$here/copy=$here/srv"
END
meshvault backup --host "$HOST" --config job.toml
meshvault restore-hosts "$HOST" --target out --verify
diff -r srv "out/$HOST/default$here/srv"
restore "latest:$here/srv/db" --target one
diff -r srv/db one
