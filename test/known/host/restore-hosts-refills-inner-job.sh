#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A nightly job saves srv, and an hourly one srv/outbox. Between the two, an order is sent and another is taken.
mkdir -p etc srv/outbox
echo a >etc/hosts; echo b >srv/index; echo c >srv/outbox/order-1
nightly=("$W/srv")
control && nightly=("$W/etc" "$W/srv/outbox")
save "${nightly[@]}" >/dev/null || setup "no backup"
rm srv/outbox/order-1; echo d >srv/outbox/order-2
save "$W/srv/outbox" >/dev/null || setup "no backup"

meshvault restore-hosts web --target all 2>restore.log || right "restore-hosts is in doubt: $(tail -1 restore.log)"
grep warning restore.log && right "restore-hosts warns"
diff -r srv/outbox "all/web/default$W/srv/outbox" && right "the outbox is as its newest snapshot has it"
wrong "exit 0 into an empty folder, and the outbox has both orders, which it never had"
