# Needs: root mkfs.ext4
# A new disk is an empty target. One that is not, and is more open than the folder was, is named.
mkdir -m 700 private
touch private/letter
backup private
disk ext4 new
restore "latest:$here/private" --target new
same "$(stat -c %a new)" 700
mkdir -m 755 shared shared/other
exits 0 "all users can enter" restore "latest:$here/private" --target shared
