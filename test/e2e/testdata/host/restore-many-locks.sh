# Needs: root chattr mkfs.ext4
# More locked files are replaced than the restore can hold open. Each has two names in the target and one outside.
disk ext4 work
cd work || exit
mkdir -p src/{a,b} outside
for n in {1..600}; do echo old >"src/a/$n"; done
ln src/a/* src/b
chattr +i src/a/*
backup src
chattr -i src/a/*
for n in {1..600}; do echo newer >"src/a/$n"; done
ln src/a/* outside
chattr +i src/a/*
(ulimit -n 512 && restore "latest:$PWD/src" --target src)
same "$(find src -type f -links 2 | wc -l)" 1200
same "$(cat src/*/* | uniq), $(cat outside/* | uniq)" "old, newer"
same "$(lsattr src/a src/b outside | grep -c '^-*i')" 1800
