mkdir -p home/ann/secret home/ann/cache home/bob
touch 'home/ann/plan [v2].txt' home/ann/notes home/ann/secret/key home/ann/cache/blob home/bob/mail home/bob/film
files() { (cd "$1" && find . -type f | sort | paste -sd' '); }

# A line of a list means what it does in the shell.
printf '~/secret\n./home/ann/cache\n%s\n' "$here/home/bob" "!$here/home/bob/mail" >excludes
HOME=$here/home/ann backup home --exclude-file excludes
restore "latest:$here/home" --target all
same "$(files all)" "./ann/notes ./ann/plan [v2].txt ./bob/mail"
exits 1 "is in no source" backup home --exclude ./cache
exits 1 "is not set" backup home --exclude '$NO_SUCH_VARIABLE/secret'

# A literal name means itself, and one that is not there is no success.
printf '%s\n' "$here/home/ann/notes" "$here/home/ann/plan [v2].txt" >wanted
restore "latest:$here/home" --target some --include-file wanted
same "$(files some)" "./ann/notes ./ann/plan [v2].txt"
echo /ann/typo >>wanted
exits 1 /ann/typo restore "latest:$here/home" --target most --include-file wanted
same "$(files most)" "$(files some)"

# A final slash means only folders.
mkdir -p build/out build/src
touch build/out/blob build/src/out
backup build --exclude out/
restore "latest:$here/build" --target built
same "$(files built)" ./src/out
restore "latest:$here/home" --target flat --exclude '/*/*/' --include '*/'
same "$(files flat)" "./ann/notes ./ann/plan [v2].txt ./bob/mail"
