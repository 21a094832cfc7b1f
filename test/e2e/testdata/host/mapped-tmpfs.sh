# Needs: root python3
# An edit through a mapping leaves the times of a file on tmpfs as they were.
mkdir src
mount -t tmpfs tmpfs src
head -c 4096 /dev/zero >src/table
python3 -c '
import mmap, os, subprocess, time
with open("src/table", "r+b") as f, mmap.mmap(f.fileno(), 0) as mapped:
    for text in b"old", b"new":
        mapped[:3] = text
        time.sleep(2.5)  # A file that has only just changed is read again in any case.
        subprocess.run(["meshvault", "backup", "--host", os.environ["HOST"], "src"], check=True)'
dump latest "$here/src/table" | cmp - src/table
