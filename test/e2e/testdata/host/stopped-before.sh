# Needs: setsid
# No step of before goes on after after. This one is slow to end, and freezes the database as it does.
cat >freeze <<'END'
trap 'sleep 0.5; touch frozen ended; exit' TERM
kill "$1"
for _ in $(seq 600); do sleep 0.1; done
END
cat >backup.toml <<'END'
paths  = ["freeze"]
before = "sh freeze $PPID; touch went-on"
after  = "test -e ended && rm frozen && touch thawed"
END
exits 130 "" setsid -w meshvault backup --host "$HOST" --config backup.toml
[ -e thawed ]
absent frozen
absent went-on
