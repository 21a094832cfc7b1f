# Needs: root setfacl setfattr mkfs.xfs mkfs.ext4
access() { (cd "$1" && getfacl -n file dir); }
disk xfs xfs
disk ext4 ext4
for from in ext4 xfs; do
	mkdir -p $from/src/dir
	install -m 640 /dev/null $from/src/file
	setfacl -m u:77:rw $from/src/file
	setfacl -d -m g:88:rx $from/src/dir
	backup $from/src
	for to in xfs xfs xfs ext4 ext4; do
		restore "latest:$here/$from/src" --target $to/from-$from --verify
		same "$(access $to/from-$from)" "$(access $from/src)"
	done
	mkdir tar-$from plain-$from
	dump "latest:$here/$from/src" / | tar -x --acls -C tar-$from
	same "$(access tar-$from)" "$(access $from/src)"
	dump "latest:$here/$from/src" / | tar -x -C plain-$from
	same "$(stat -c %a plain-$from/file)" 640
done

# Where there can be no ACL, the group doesn't get what the ACL gave to one user.
mkdir bare
mount -t ramfs none bare
exits 0 "bare/file: not restored exactly" restore "latest:$here/xfs/src" --target bare
same "$(stat -c %a bare/file)" 640

# An attribute that is too long for the target costs only itself.
for i in $(seq 40); do echo "$i" >"xfs/src/$i"; done
setfattr -n user.long -v "$(printf '%8000s' x)" xfs/src/2 xfs/src/file xfs/src/dir
backup xfs/src
exits 0 "user.long" restore "latest:$here/xfs/src" --target ext4/long
diff -r xfs/src ext4/long
same "$(access ext4/long)" "$(access xfs/src)"

# So does a time that it can't hold.
touch -d 1850-01-01 bare/file
backup bare
exits 0 "in the year 18" restore "latest:$here/bare" --target ext4/old
