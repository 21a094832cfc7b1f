# On a flaky network, a backup was refused for a quota of which its host had used half

**Found by** A model that wrote none of the code, testing with the simulation (seed 2417900037 at dccff2f).

**Showed as** A host with 64 KiB of 160 used was refused a backup of 16 KiB. Its next backups passed. A log line in the ledger showed the same 16,687 bytes charged five times in two seconds.

**Cause** An upload is charged before it is stored. If storing fails, the host sends it again, the site still lacks it, and it was charged again.

**Fix** The leader remembers each running backup's last 128 uploads by the hash of their names, and charges a repeat only for what it adds beyond the first try (`internal/admin/usage/repeats.go`). A refund on failure was the first idea, but a host could then break off each upload after it was stored. Repeats may leave garbage, so they count towards the limit of three quotas for abandoned backups. After a change of leader, an upload that was under way can be charged once more.

**Test** `TestAnUploadThatIsSentAgainIsChargedOnce`.

**Cost** One hash of the names of each upload, and up to 6 KB in the leader for each running backup.
