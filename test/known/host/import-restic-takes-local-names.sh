#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repo RESTIC_PASSWORD=test RESTIC_CACHE_DIR=$W/restic-cache
# machine USERS COMMAND runs it on a machine that has those users beside root.
machine() {
	local passwd; passwd=$(mktemp "$W/passwd.XXXX")
	{ echo root:x:0:0::/root:/bin/sh; for user in $1; do echo "${user%=*}:x:${user#*=}:100::/:/bin/sh"; done; } >"$passwd"
	shift; unshare -m sh -c 'mount --bind "$0" /etc/passwd && exec "$@"' "$passwd" "$@"
}
web="ann=4001 bob=4002" importer="bob=4001"
control && importer=$web
mkdir -p home/ann && echo secret >home/ann/key && echo b >home/b && chown -R 4001 home/ann && chmod 700 home/ann
restic -q init && machine "$web" restic -q backup --host web "$W/home" || setup "no restic snapshot"
machine "$importer" "$MESHVAULT_CHECKOUT/examples/import-restic" || right "the import exits $?"
machine "$web" meshvault restore -q "latest:$W/home" --host web --ownership-by-name --target out || setup "no restore"
[ "$(stat -c %u out/ann/key)" = 4001 ] && right "ann's files are ann's"
wrong "the snapshot names $(meshvault ls --json latest "$W/home/ann/key" 2>/dev/null | tail -1 | jq -r .user) as the owner of ann's files, and --ownership-by-name gives them to him"
