# Zeros that have become holes are no other content, and a byte among them is.
mkdir src
{ echo start; head -c 4M /dev/zero; echo end; } | tee src/same >src/edited
backup src
first=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4)
printf x | dd of=src/edited bs=1 seek=2000000 conv=notrunc
for file in same edited; do
	cp --sparse=always src/$file sparse
	mv sparse src/$file
done
backup src
same "$(meshvault diff "$first" latest | grep '^M')" "M    $here/src/edited"
