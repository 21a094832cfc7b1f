# Each folder that is named gets the snapshot of its own job.
mkdir -p root/{etc,home}
echo text | tee root/etc/conf >root/home/thesis
backup --dataset home root/home
backup --dataset system root --exclude thesis
meshvault backup --host "$HOST-other" root/home --exclude thesis
exits 0 "is newer, but" meshvault ls latest "$here"/root/{etc,home} --host "$HOST"
grep conf .out
grep thesis .out
exits 0 "" meshvault ls latest "$here"/root/{etc,etc,home} --host "$HOST" --json
same "$(grep -oE '"dataset":"[a-z]+"|"name":"(conf|thesis)"' .out | cut -d'"' -f4 | xargs)" "system conf conf home thesis"
exits 0 "" meshvault ls latest "$here"/root/{etc,home} --host "$HOST*"
grep thesis .out

# So does each choice of a pattern's braces.
backup --dataset users root/home --map-path root/home=/home
backup --dataset settings root/etc --map-path root/etc=/etc
for pattern in '/{home,srv}/thesis' '{/srv,/home}/thes*'; do
	exits 0 "" meshvault find -s latest --host "$HOST" "$pattern"
	grep -x /home/thesis .out
done
