#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

count=200
control && count=2 # The paths then fit in the record.
mkdir -p home/{ann,bob} && echo text | tee home/bob/letter.pdf home/bob/thesis >/dev/null
for i in $(seq $count); do echo "$i" >"home/ann/invoice-$i.pdf"; done
save --dataset home "$W/home" >/dev/null || setup "no backup"
find "$W/home" -name '*.pdf' >list
save --dataset pdf --files-from list >/dev/null || setup "no second backup"
meshvault restore "latest:$W/home" --host web --target out 2>err || right "the restore fails: $(tail -1 err)"
diff -r out home && right "all of the folder is back"
wrong "latest:/home exits 0 with only the listed files: $(tr '\n' ' ' <err)"
