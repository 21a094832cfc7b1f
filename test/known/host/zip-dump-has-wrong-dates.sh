#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

year=1970
control && year=1990
mkdir src && echo a >src/a && echo b >src/b && touch -d "$year-06-01 12:00" src/a
id=$(save "$W/src") || setup "no backup"
meshvault dump "$id:$W/src" --archive zip --target out.zip 2>err || setup "no dump"
got=$(python3 -c 'import zipfile; print(zipfile.ZipFile("out.zip").getinfo("a").date_time[0])')
[ "$got" = $year ] || [ "$got" = 1980 ] || [ -s err ] && right "the date is kept, or is the nearest that zip can hold"
wrong "a file of $year is dated $got in the zip archive, without a warning"
