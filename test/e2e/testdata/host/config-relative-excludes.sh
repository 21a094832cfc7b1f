# A config file's patterns start in the same folder as its paths, wherever the backup runs.
mkdir -p job/job
touch job/{x,y,z,keep.o,also.o,drop.o,precious} job/job/precious
echo ./y >job/list
cat >job/backup.toml <<'END'
paths = ["."]
exclude = ["./x", "./job/precious", "*.o", "!./keep.o", "!./job/also.o"]
exclude-file = "list"
END
saved() { rm -rf out && restore "latest:$here/job" --target out >&2 && (cd out && find . -type f | LC_ALL=C sort | xargs); }
backup --config job/backup.toml --exclude ./job/z
same "$(saved)" "./also.o ./backup.toml ./keep.o ./list ./precious"

# A path on the command line adds to the file's, and moves none of its patterns.
mkdir notes
(cd job/job && backup --config ../backup.toml "$here/notes")
same "$(saved)" "./backup.toml ./keep.o ./list ./precious ./z"

# With only paths from the command line, they start where those do.
echo 'exclude = "./job/[b-z]*"' >job/backup.toml
backup --config job/backup.toml job
same "$(saved)" "./also.o"
