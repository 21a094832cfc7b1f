#!/bin/bash
# Two jobs of a host name the same real file, whose mode is 600. CONTROL: it is 640.
. "$(dirname "$0")/../lib/case.bash"

mode=600
control && mode=640
cd "$W" && echo old >shop.db && chmod $mode shop.db && save --dataset nightly shop.db || setup "no backup"
echo new >shop.db && save --dataset hourly shop.db || setup "no backup"
[ "$(meshvault dump latest "$W/shop.db" --host web 2>err)" = new ] && right "latest gives the newest version"
wrong "$(tail -1 err)"
