#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job saves etc and the folder behind the link www. Two later jobs share its paths, and save only the link.
# CONTROL: one later job names both paths.
mkdir etc opt pages
echo text | tee etc/hosts opt/tool >pages/index
ln -s pages www
save "$W/etc" "$W/www/" >/dev/null || setup "no backup"
if control; then
	save "$W/etc" "$W/www" "$W/opt"
else
	save "$W/etc" && save "$W/www" "$W/opt"
fi >/dev/null || setup "no backup"

meshvault restore-hosts web --target all 2>restore.log
code=$?
cat restore.log
[ -e "all/web/default$W/www/index" ] && right "the target gets the folder"
[ $code != 0 ] || grep -q warning restore.log && right "restore-hosts says that something is missing"
wrong "exit 0, no warning, and only a dangling link in place of the folder"
