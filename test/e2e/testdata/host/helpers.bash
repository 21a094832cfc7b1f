# What every script here starts with. Each has a host name of its own, in HOST.
here=$PWD

backup() { meshvault backup --host "$HOST" "$@"; }
restore() { meshvault restore --host "$HOST" "$@"; }
dump() { meshvault dump --host "$HOST" "$@"; }
snapshots() { meshvault snapshots --host "$HOST" --json "$@"; }
count() { snapshots "$@" | grep -o '"id"' | wc -l; }

# field NAME prints a number from the JSON on standard input.
field() { grep -oE "\"$1\":[0-9]+" | tail -1 | cut -d: -f2; }

same() { [ "$1" = "$2" ]; }
absent() { [ ! -e "$1" ] && [ ! -L "$1" ]; }

# exits CODE TEXT COMMAND... demands that exit code, and TEXT among the messages.
exits() {
	local code=0
	"${@:3}" >"$here/.out" 2>"$here/.said" || code=$?
	grep -v '^+' "$here/.said" || true
	same "$code" "$1"
	[ -z "$2" ] || grep -v '^+' "$here/.said" | grep -qF -- "$2"
}

# disk TYPE FOLDER mounts a new file system. It goes when the script's namespace does.
disk() {
	mkdir -p "$2"
	truncate -s 320M "$here/.$1.img"
	"mkfs.$1" -q "$here/.$1.img"
	mount -o loop "$here/.$1.img" "$2"
}
