#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Russian names in Windows-1251, as on an old file server: "temp", "plan" and "invoice".
name() { printf %s "$1" | iconv -f utf-8 -t cp1251; }
for folder in темп план счет; do mkdir -p "share/$(name $folder)" && echo $folder >"share/$(name $folder)/file"; done
echo a >share/a && echo b >share/b
option=--iexclude
control && option=--exclude
id=$(save $option "$(name темп)" "$W/share" 2>err) || right "the backup is refused"
meshvault restore -q "$id:$W/share" --target out || setup "no restore"
[ -e "out/$(name темп)" ] && setup "the pattern matched nothing"
[ -e "out/$(name план)/file" ] && [ -e "out/$(name счет)/file" ] && right "only the folder that was named is left out"
wrong "$option of one folder left out all three, with exit 0 and $(wc -c <err) bytes of warnings"
