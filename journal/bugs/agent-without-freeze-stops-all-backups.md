# A libvirt guest whose agent can't freeze is never backed up while it runs

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** promise

**Showed as:** Plain use. The real agent runs with its fsfreeze commands turned off (`qemu-ga -b`). The first backup fails with "the guest may still be frozen", though it never was. Later ones fail while cleaning up after that one.

**Cause:** `internal/host/qemu/domain.go` keeps the frozen mark after a freeze that was refused, and `domain_folder.go` takes the refused thaw for a frozen guest. A clear refusal is treated as an unknown outcome, and the clean-up has no way out. By reading, the guard then runs virsh every second for a day.

**Fix:** A thaw that fails counts only if the guest does not show itself thawed. A thaw that is still owed is a warning and stops no later backup, while the guard goes on trying.

**Test:** `TestBackups`: `an agent that refuses`, and `an agent that refuses libvirt`.

**Cost:** None.
