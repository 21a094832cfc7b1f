# A file with many names is read once, and fetched once.
mkdir links
head -c 1000000 /dev/urandom >links/0
for i in $(seq 200); do mkdir -p links/d$((i % 7)) && ln links/0 "links/d$((i % 7))/$i"; done
same "$(backup links --json | field bytes_read)" 1000000
restore "latest:$here/links" --target copy --verify
same "$(stat -c %h copy/0)" 201
mkdir unpacked
dump "latest:$here/links" / | tar -x -C unpacked
diff -r links unpacked

# New inode numbers and change times cost a reading, unless they are to be ignored.
mkdir data
echo content >data/file
renumber() { cp -a data new && rm -r data && mv new data && sleep 0.1; }
read_bytes() { backup data --dataset data --json "$@" | field bytes_read; }
sleep 0.1
same "$(read_bytes)" 8
chmod 600 data/file
same "$(read_bytes --ignore-ctime)" 0
renumber
same "$(read_bytes --ignore-inode)" 0
same "$(read_bytes --ignore-ctime)" 8
echo changed >data/file
same "$(read_bytes --ignore-inode)" 8
