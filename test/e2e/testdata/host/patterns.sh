mkdir src
touch src/a src/audit.log src/debug.log 'src/r[0-9]' src/r1
saved() { meshvault ls "latest:$here/$1" --host "$HOST" | xargs; }

# A pattern cancels those before it, whichever option gives them.
printf '%s\n' 'r[0-9]' '!audit.log' >rules
backup src --exclude '*.log' --exclude-file rules
same "$(saved src)" "/a /audit.log /r[0-9]"
backup src --exclude 'r[^a-z]*' --iexclude '*.LOG' --exclude '!audit.log'
same "$(saved src)" "/a /audit.log"

# In a config file that is the order of the keys: the shared ones, the job's, and then the command line.
keys=('name = "default"' 'paths = ["src"]' 'iexclude = "*.LOG"' 'exclude-file = "rules"' 'exclude = "!r1"')
printf '%s\n' 'iexclude = "A"' '[[job]]' "${keys[@]}" >headed.toml
printf 'job = [{%s, %s, %s, %s, %s}]\niexclude = "A"\n' "${keys[@]}" >inline.toml
for file in headed.toml inline.toml; do
	backup --config $file --exclude '!a'
	same "$(saved src)" "/a /audit.log /r1 /r[0-9]"
done

# What is excluded from one source stays in another that is the same place.
mkdir -p data/home/ann
touch data/home/ann/thesis data/home/ann/secret
ln -s data/home home
backup home/ data --exclude "$here/data/home/*"
same "$(saved home/ann)$(saved data/home)" "/secret /thesis"
backup data data/../home/ --map-path "$here/home=$here/homes" --exclude "$here/data/home/*"
same "$(saved homes/ann)" "/secret /thesis"
backup home/ --exclude "$here/data/home/ann/secret"
same "$(saved home/ann)" /thesis

# A wildcard keeps its final slash, and each name in braces must be there.
echo 'paths = ["hom?/", "{src,db}"]' >paths.toml
exits 3 "not saved: $here/db" backup --config paths.toml
same "$(saved home/ann)" "/secret /thesis"

# A restore's pattern may spell out the whole path, with wildcards.
backup data
for pattern in "$here/*/home/ann" home/ann ./data/home/ann; do
	touch data/home/ann/new data/home/stray
	restore "latest:$here/data/home" --target data/home --delete --exclude "$pattern"
	absent data/home/stray
	[ -e data/home/ann/new ]
done

# A mapped path may have an equals sign.
cp -r src year=2024
backup year=2024 --map-path "year=2024=$here/lake/year=2024"
dump latest "$here/lake/year=2024/a"
