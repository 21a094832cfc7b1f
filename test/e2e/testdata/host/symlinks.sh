# A source below a symlink, restored in place, keeps the link and mends the real files.
mkdir -p root/bigdisk/site root/bigdisk/other
ln -s "$here/root/bigdisk" root/srv
echo good >root/srv/site/page
ln root/srv/site/page root/srv/site/twin
echo kept >root/srv/other/file
backup root/srv/site
for how in "latest --target /" "latest:$here/root --target root" "latest:$here/root/srv/site --target root/srv/site"; do
	rm root/srv/site/twin
	echo damaged >root/srv/site/page
	touch root/srv/site/stray
	restore $how --include page --include twin --include stray --delete --verify
	[ -L root/srv ]
	same "$(cat root/bigdisk/site/page root/srv/other/file)" "good
kept"
	[ root/bigdisk/site/page -ef root/bigdisk/site/twin ]
	absent root/srv/site/stray
done

# So it does when all that lay behind the link is gone.
rm -r root/bigdisk
restore "latest:$here/root" --target root
[ -L root/srv ]
same "$(cat root/bigdisk/site/page)" good

# Elsewhere the same link would lead out of the target, and is replaced.
mkdir copy
cp -P root/srv copy/
echo live >root/srv/site/page
restore "latest:$here/root" --target copy
same "$(cat root/srv/site/page copy/srv/site/page)" "live
good"

# A link that was made after the backup is not destroyed, nor followed out of the target.
mkdir -p later/data/site
echo good >later/data/site/page
backup later/data/site
mv later/data later/moved
ln -s moved later/data
rm later/moved/site/page
restore "latest:$here/later" --target later
same "$(cat later/moved/site/page)" good
mv later/moved outside
ln -sfn ../outside later/data
exits 1 "neither followed nor replaced" restore "latest:$here/later" --target later
[ -L later/data ]

# A source that is itself a link to a folder.
ln -s outside named
backup named/
rm outside/site/page
restore "latest:$here" --target .
[ -L named ]
[ -f outside/site/page ]

# A link inside one source stays a link, though another source lies behind it.
mkdir -p system/usr/lib/modules
ln -s usr/lib system/lib
touch system/usr/lib/libc system/usr/lib/modules/one
backup system system/lib/modules
restore "latest:$here/system" --target fresh
same "$(readlink fresh/lib)" usr/lib

# After cd through a link, .. is the folder that ls shows.
mkdir -p app/releases/7 app/releases/uploads app/uploads
echo meant >app/releases/uploads/file
echo wrong >app/uploads/file
ln -s releases/7 app/current
(cd app/current && backup ../uploads)
same "$(dump latest "$here/app/releases/uploads/file" --path app/current/../uploads)" meant
