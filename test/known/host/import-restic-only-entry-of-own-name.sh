#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repository RESTIC_PASSWORD=secret RESTIC_CACHE_DIR=$W/restic-cache
inner=shop
control && inner=code
mkdir -p "shop/$inner" && echo x >"shop/$inner/settings"
restic -q init && (cd shop && restic -q backup . --host web) && "$MESHVAULT_CHECKOUT/examples/import-restic" || setup "no import"
has latest "$W/shop/$inner/settings" && right "the file is where it was"
has latest "$W/shop/settings" || setup "the file is nowhere"
wrong "shop/$inner/settings was copied as shop/settings"
