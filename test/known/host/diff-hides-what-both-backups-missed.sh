#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Neither backup can read a file, which is rewritten between them. CONTROL: the second one can.
mkdir data && echo same >data/notes && echo one >data/ledger && chmod 600 data/ledger
nightly() { as_nobody backup -q --json --host web "$W/data" | jq -er .id; }
old=$(nightly) || setup "no backup"
sleep .1 && echo another >data/ledger
if control; then chmod 644 data/ledger; fi
new=$(nightly) || setup "no backup"
said=$(meshvault diff "$old" "$new" 2>&1) || setup "no diff"
grep -qE 'ledger|warning' <<<"$said" && right "diff says that it can't tell"
wrong "diff says only: $said"
