# A target that names one of the caller's descriptors is written through it.
echo saved >file
backup file
echo earlier >log
dump latest "$here/file" --target /dev/fd/7 7>>log
ln -s /dev/fd/7 link
dump latest "$here/file" --target link 7>>log
dump latest "$here/file" --target /dev/stderr 2>>log
same "$(grep -x -e earlier -e saved log | xargs)" "earlier saved saved saved"

exec 7>nameless
exec 8<nameless
rm nameless
dump latest "$here/file" --target /dev/fd/7
same "$(cat <&8)" saved
same "$(dump latest "$here/file" --target /dev/fd/7 7>&1 >/dev/null)" saved

exits 1 "" dump latest "$here/file" --target /dev/fd/7 7<log
same "$(head -1 log)" earlier
# These are closed, or are the program's own.
for n in 3 4 5 6; do
	exits 1 "/dev/fd/$n" dump latest "$here/file" --target "/dev/fd/$n" 3>&- 4>&- 5>&- 6>&-
done
