#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The reader of a backup's output, such as an ssh connection, leaves while the script after runs. That then says
# what it does, and starts the database again. CONTROL: the reader stays.
mkdir data && echo rows >data/table
cat >backup.toml <<'END'
host = "web"
before = "touch stopped"
paths = ["data"]
after = "touch begun; sleep 2; echo starting the database; rm stopped"
END
meshvault backup --config backup.toml 2>&1 | if control; then cat; else timeout 30 sh -c 'until [ -e begun ]; do sleep .1; done'; fi
code=${PIPESTATUS[0]}
[ -e begun ] || setup "after did not begin"
[ -e stopped ] || right "after has started the database again"
wrong "after died at its first line of output, so the database stays stopped; the backup exits $code"
