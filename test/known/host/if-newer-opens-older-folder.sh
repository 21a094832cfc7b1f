#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A copy of share is kept up to date with if-newer. Its folder hr is closed, and gets a secret. Later the original gets a new file.
# CONTROL: the policy is never.
policy=if-newer
control && policy=never
mkdir -p share/hr && chmod 755 share share/hr && echo rota >share/hr/rota
id=$(save "$W/share") && meshvault restore -q "$id:$W/share" --target copy || setup "no first copy"
chmod 700 copy/hr && echo secret >copy/hr/salaries && chmod 644 copy/hr/salaries
sleep 1
echo news >share/hr/news
id=$(save "$W/share") && meshvault restore "$id:$W/share" --target copy --overwrite $policy || setup "no second copy"
setpriv --reuid 65534 --regid 65534 --clear-groups cat copy/hr/salaries >/dev/null 2>&1 || right "the folder stays closed"
wrong "the private folder now has mode $(stat -c %a copy/hr), and all users can read the file that was kept in it"
