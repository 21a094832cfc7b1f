# A deleted name stays deleted wherever the shell's wildcard stands in the path, and however much it matches.
mkdir -p home/colleague-{100..399}/Mail
echo letter | tee home/colleague-{100..399}/Mail/inbox >home/colleague-100/Mail/secret.key
users() { (cd "$1" && echo *); }
restored() {
	exits "$3" "" meshvault restore-hosts "$HOST" --dataset "$1" --target "$2"
	same "$(users "$2/$HOST/$1$here/home")" "$(users home)"
}
backup --dataset short home/colleague-10?/Mail home/colleague-11?/Mail
backup --dataset long home/*/Mail
backup --dataset excluding home/*/Mail
restored long again 0

rm -r home/colleague-119 home/colleague-3??
backup --dataset long home/*/Mail
restored long first 3
grep "a later backup found 101 sources deleted" .out
restored long again 3
same "$(meshvault export latest --host "$HOST" --dataset long --to archive --json | field snapshots)" 1

backup --dataset short home/colleague-10?/Mail home/colleague-11?/Mail
exits 3 "" meshvault restore-hosts "$HOST" --dataset short --target first
same "$(users "first/$HOST/short$here/home")" "$(echo colleague-{100..118})"

# The earlier job is still restored if the later one leaves out some of what both name.
backup --dataset excluding home/*/Mail --exclude '*.key'
meshvault restore-hosts "$HOST" --dataset excluding --target first
same "$(cat "first/$HOST/excluding$here/home/colleague-100/Mail/secret.key")" letter
