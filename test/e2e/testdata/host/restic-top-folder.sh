# Needs: root restic jq setfacl unshare
# In a root of its own, restic saves /data, whose only entry is called data too: by its path, and as ".".
mkdir -p root/{data/data,tmp}
echo text >root/data/data/file
restic=$(command -v restic)
{ echo "$restic" && { ldd "$restic" | grep -o '/[^ ]*' || true; }; } | xargs cp --dereference --parents --target-directory root
export RESTIC_REPOSITORY=$here/root/repository RESTIC_PASSWORD=secret
restic -q init
save() { TMPDIR=/tmp unshare --root root --wd /data "$restic" -q --no-cache --repo /repository backup "$@"; }
save /data --host "$HOST-path"
save . --host "$HOST-dot"

"$examples/import-restic" --host "$HOST-path"
"$examples/import-restic" --named-as dot --host "$HOST-dot"
for way in path dot; do
	same "$(meshvault dump latest /data/data/file --host "$HOST-$way")" text
done
