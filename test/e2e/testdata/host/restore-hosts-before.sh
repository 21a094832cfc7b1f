# Going back in time names what has no snapshot from then.
mkdir etc home
echo text | tee etc/conf >home/thesis
backup etc --time 2021-03-01
backup etc
backup home
backup etc --dataset shop
meshvault backup etc --host "$HOST-2"
exits 1 "the job that saves [\"$here/home\"]" meshvault restore-hosts "$HOST*" --target out --before 2021-03-01T23:00
grep -E "^$HOST +shop .*failed.*no snapshot from before" .out
grep -E "^$HOST-2 +default .*failed.*no snapshot from before" .out
grep "1 restored, 0 doubtful, 0 stale, 2 failed" .out
