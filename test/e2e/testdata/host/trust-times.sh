# Needs: root
# A job can say that the times of its file system are to be trusted.
mkdir src
mount -t tmpfs tmpfs src
echo content >src/file
printf 'paths = ["src"]\ntrust-times = true\n' >job.toml
sleep 0.1
backup --config job.toml
same "$(backup --config job.toml --json | field bytes_read)" 0
same "$(backup src --trust-times --json | field bytes_read)" 0
same "$(backup src --json | field bytes_read)" 8
