#!/usr/bin/env bash
# `backup --config` gets its exclude patterns from <(command). They must hold for every job. The control has them in a file.
. "$(dirname "$0")/host.bash"

mkdir etc srv && echo x | tee etc/settings etc/a.key srv/page srv/b.key >/dev/null
printf 'host = "web"\n[[job]]\nname = "etc"\npaths = ["etc"]\n[[job]]\nname = "srv"\npaths = ["srv"]\n' >backup.toml
echo '*.key' >excludes
if control; then
	meshvault backup -q --config backup.toml --exclude-file excludes
else
	meshvault backup -q --config backup.toml --exclude-file <(cat excludes)
fi || right "the backup refuses it"
has latest "$W/srv/page" && ! has latest "$W/etc/a.key" || setup "the jobs did not run as meant"
has latest "$W/srv/b.key" || right "both jobs leave the keys out"
wrong "exit 0, and the second job saved the excluded key"
