mkdir etc live
echo data >live/file
touch live/skip.tmp
cat >etc/backup.toml <<'END'
exclude = ["*.tmp"]
tag     = "nightly"

[[job]]
name   = "broken"
before = """
false
touch went-on"""
paths  = ["../live"]
after  = 'echo "$MESHVAULT_JOB[$MESHVAULT_SNAPSHOT]" >>log'

[[job]]
name   = "files"
before = ["cp", "-a", "../live", "frozen"]
paths  = ["froz*"]
after  = 'rm -r frozen; echo "$MESHVAULT_JOB[${#MESHVAULT_SNAPSHOT}]" | tee -a log'

[[job]]
name    = "dump"
tag     = "db"
command = ["echo", "-n", "rows"]
END
exits 1 "job broken: nothing was saved" backup --config etc/backup.toml --json
same "$(grep -c '^{' .out) $(wc -l <.out)" "2 2"
same "$(xargs <etc/log)" "broken[] files[64]"
absent etc/went-on
same "$(count --dataset broken) $(count --tag nightly) $(count --tag db)" "0 2 1"
same "$(meshvault ls "latest:$here/etc/frozen" --host "$HOST" --dataset files)" /file
same "$(dump latest /stdin --dataset dump)" rows
sed 's/$/\r/; s/^false/true/' etc/backup.toml >etc/windows.toml
backup --config etc/windows.toml --job broken
[ -e etc/went-on ]
exits 1 "no job called" backup --config etc/backup.toml --job dupm

# A mistake in any job stops all of them before one has begun.
printf '[[job]]\nname = "x"\npath = ["/"]\n' | cat etc/backup.toml - >etc/typo.toml
exits 1 'job 4: key "path"' backup --config etc/typo.toml
same "$(count)" 3

# The last command runs after an interruption too, and its failure is no success.
printf 'command = ["sh", "-c", "kill $PPID; exec sleep 60"]\nafter = "touch cleaned"\n' >etc/stopped.toml
exits 130 "" backup --config etc/stopped.toml
[ -e etc/cleaned ]
printf 'paths = ["../live"]\nafter = "false"\n' >etc/unclean.toml
exits 1 "is saved, but the command after failed" backup --config etc/unclean.toml

# A path on the command line is saved with the file's.
mkdir listed named
touch listed/a named/b
echo 'paths = ["../listed"]' >etc/plain.toml
backup --config etc/plain.toml --dataset joined named
dump --dataset joined latest "$here/listed/a"
dump --dataset joined latest "$here/named/b"
