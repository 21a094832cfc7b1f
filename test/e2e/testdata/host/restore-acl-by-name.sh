# Needs: root setfacl
# When owners go by name, a number in an ACL gives nobody access, and one that barred somebody still does.
mkdir src
touch src/granted src/barred
chmod 600 src/granted
chmod 644 src/barred
setfacl -m u:4002:r src/granted
setfacl -m u:4002:- src/barred
backup src
exits 0 "without user:4002:r--" restore "latest:$here/src" --target out --ownership-by-name
same "$(getfacl -cn out/granted | xargs)" "user::rw- group::--- mask::r-- other::---"
same "$(getfacl -cn out/barred | xargs)" "user::rw- group::--- mask::r-- other::---"
restore "latest:$here/src" --target src --ownership-by-name
getfacl -n src/granted | grep user:4002:r--
