# A job counts although a later one names its paths and more, if that one leaves something out of them.
mkdir -p etc srv/scans
echo text | tee etc/hosts srv/index >srv/scans/waybill
backup srv
backup etc srv --exclude scans
exits 0 "" meshvault restore-hosts "$HOST" --target first --verify --delete
diff -r srv "first/$HOST/default$here/srv"
exits 0 "may have left out $here/srv/scans" restore "latest:$here/srv" --target one

# If that may have been deleted instead, a warning names the job, until the two are seen to take turns.
echo text >srv/cache
backup --dataset turns srv --exclude cache
touch -d yesterday srv
backup --dataset turns etc srv --exclude cache --exclude scans
exits 0 "has $here/srv/scans, which" meshvault restore-hosts "$HOST" --dataset turns --target second
grep "1 restored" .out
backup --dataset turns srv --exclude cache
touch srv
backup --dataset turns etc srv --exclude cache --exclude scans
exits 0 "" meshvault restore-hosts "$HOST" --dataset turns --target second --verify
grep "2 restored" .out
diff -r srv/scans "second/$HOST/turns$here/srv/scans"

# A job that has only gained a path is still one job.
backup --dataset grown srv
rm srv/cache
backup --dataset grown etc srv
exits 0 "" meshvault restore-hosts "$HOST" --dataset grown --target third
grep "1 restored" .out
same "$(grep -c '^warning' .said)" 0
diff -r srv "third/$HOST/grown$here/srv"

# A job that ran both before and after a time was not given up then, however few of its snapshots are kept.
backup --dataset thinned srv --exclude scans --time 2021-07-31
backup --dataset thinned srv/scans --time 2021-08-10
backup --dataset thinned srv --exclude scans
backup --dataset thinned srv/scans
exits 3 "" meshvault restore-hosts "$HOST" --dataset thinned --target fourth --before 2021-08-11
grep "1 restored, 0 doubtful, 1 stale" .out
diff -r srv "fourth/$HOST/thinned$here/srv"

# Each job that has nothing from then is named, even if it overlaps another.
backup --dataset young srv/scans --time 2021-08-10
backup --dataset young srv/scans
backup --dataset young srv --exclude scans
backup --dataset young etc
exits 0 "the job that saves [\"$here/srv\"]" meshvault restore-hosts "$HOST" --dataset young --target fifth --before 2021-08-11
grep -F "the job that saves [\"$here/etc\"]" .said

# So is one that used to run beside the others, and has not for more than eight days.
for month in 1 2; do
	backup --dataset monthly srv --time "2021-0$month-01"
	backup --dataset monthly etc --time "2021-0$month-20"
done
backup --dataset monthly etc
exits 0 "the job that saves [\"$here/srv\"] seems to have stopped" meshvault restore-hosts "$HOST" --dataset monthly --target sixth
grep "1 restored" .out

# What the target has of a job whose paths a later one names is not replaced by an older snapshot of it.
echo newer >srv/scans/waybill
newer=$(backup --dataset turns srv --json | grep -oE '"id":"[0-9a-f]+' | tail -1 | cut -d'"' -f4)
backup --dataset turns etc srv --exclude scans
meshvault restore-hosts "$HOST" --dataset turns --target second
meshvault forget "$newer"
exits 1 "" meshvault restore-hosts "$HOST" --dataset turns --target second
same "$(cat "second/$HOST/turns$here/srv/scans/waybill")" newer
