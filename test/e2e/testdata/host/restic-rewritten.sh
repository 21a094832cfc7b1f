# Needs: restic jq setfacl
# "restic rewrite" keeps the original beside a smaller twin. Older releases lack that command, so a wrapper says that the second snapshot is one.
mkdir -p shop/inner bin
echo text | tee shop/kept >shop/inner/removed
export RESTIC_REPOSITORY=$here/repository RESTIC_PASSWORD=secret
restic -q init
restic -q backup "$here/shop" --host "$HOST" --time "2021-12-31 23:00:00"
original=$(restic snapshots --json | jq -r '.[0].id')
restic -q backup "$here/shop" --host "$HOST" --time "2021-12-30 23:00:00" --exclude removed
echo '#!/bin/sh' >bin/restic
cat >>bin/restic <<END
[ "\$1" = snapshots ] || exec $(command -v restic) "\$@"
$(command -v restic) "\$@" | jq 'map(if .id == "$original" then . else .original = "$original" end)'
END
chmod +x bin/restic

for _ in once again; do
	PATH=$here/bin:$PATH "$examples/import-restic"
	same "$(snapshots | jq length)" 2
done
same "$(dump latest "$here/shop/inner/removed")" text
