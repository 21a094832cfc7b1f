# The target gets the files of one night, and none that the job had only on an earlier one.
mkdir -p db/old
mkdir db/data
echo rows | tee db/data/{1..20}
echo log | tee db/{wal,edited} >db/old/file
printf 'paths = ["db/*"]\n' >wild.toml
night() { backup --config wild.toml --dataset wild && backup db --dataset plain; }
names() { find "$1/$HOST/$2$here/db" -mindepth 1 -not -path "*/data/*" -printf '%P\n' | sort | xargs; }
night
meshvault restore-hosts "$HOST" --target again
rm -r db/{wal,edited,old}
night

meshvault restore-hosts "$HOST" --target fresh --verify
same "$(names fresh wild)" data

# Catching up removes only what the first run wrote, and nobody has changed since.
for dataset in wild plain; do
	echo mine | tee "again/$HOST/$dataset$here"/db/{edited,new}
done
meshvault restore-hosts "$HOST" --target again --verify
same "$(names again wild), $(names again plain)" "data edited new, data edited new"

# What the newer backup has left out was not deleted.
backup db --dataset plain --exclude 7
meshvault restore-hosts "$HOST" --target again
same "$(cat "again/$HOST/plain$here/db/data/7")" rows
