# Two jobs name too many files for a record to list.
mkdir -p host/etc host/var/mail
echo text >host/etc/motd
for job in invoices payroll; do
	for i in $(seq 150); do echo "$job" >"host/var/mail/$job-$i"; done
	find "$here/host/etc/motd" "$here/host/var/mail/$job"-* >"$job"
done
backup host/var/mail/invoices-1
echo later >host/var/mail/invoices-1
backup --files-from invoices
backup --files-from payroll

# Each still answers for its own paths, and for no others.
same "$(dump latest "$here/host/var/mail/invoices-1" --path "$here/host/var/mail/invoices-1")" later
exits 1 "" dump latest "$here/host/etc/motd" --path "$here/host/var/mail/nobody"

# A link that has taken the place of a folder above them stays.
mkdir host/big && mv host/var host/big/var && ln -s big/var host/var
restore "latest:$here/host" --target host
test -L host/var

# Neither takes the other's place.
backup --files-from payroll
meshvault policy floor --host "$HOST" --off --kit "$(dirname "$MESHVAULT_PROFILE")"
meshvault policy set long-lists --host "$HOST" --keep-last 1 --dry-run --json >plan
same "$(grep -o '"host":"long-lists"[^}]*"keep":false' plan | wc -l)" 1 # The plan also covers the other scripts' hosts.
