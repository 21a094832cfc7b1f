# A machine's last good snapshot is never its clone's, even after an operator has forgotten the one that was.
mkdir one two
for i in $(seq 20); do seq "${i}0000" "${i}6000" | tee "one/$i" >"two/$i"; done
echo clone >two/mark
night() { backup "$1" --map-path "$1=/srv" --machine-name "$1" --no-cache --json >"$1.json"; }
for name in one two one two one two; do night $name; done
cp -a one good
last=$(jq -r .id one.json)
rm one/{2..20}
night one
meshvault forget "$last"
night one
meshvault restore-hosts "$HOST" --machine "$(jq -r .machine one.json)" --last-good --target out
diff -r good "out/$HOST/default/srv"
