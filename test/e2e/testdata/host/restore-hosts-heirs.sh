# A job that went through a symlink is still needed when two later jobs share its paths, and save only the link.
mkdir etc opt pages
echo text | tee etc/hosts opt/tool >pages/index
ln -s pages www
backup "$here/etc" "$here/www/"
backup etc
backup www opt
exits 0 "is restored too" meshvault restore-hosts "$HOST" --target out --verify
same "$(cat "out/$HOST/default$here/www/index")" text
