# A restart of `image serve` silently loses writes that the running guest then flushes

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** One ordinary fault. The server is killed and run again while the guest runs on, with QEMU's `reconnect-delay` set. The host stays up. The guest writes 1 MiB, the server restarts, and the guest writes again and flushes. All succeed, and the first write reads back as the snapshot's old bytes while the second is there. So a journal's commit can outlive its data. Without `reconnect-delay`, the next request gets an error.

**Cause:** `internal/host/disk/overlay/overlay.go` records a written block's state only in memory until a flush. The end of the process is treated as a power cut, but the guest has had none, and does not write again. The bytes are in the file.

**Fix:** Each write also records its states in a tail of the overlay, which counts within the same boot of the host.

**Test:** `TestTheDeathOfTheServerLosesNoWriteThatWasAnswered`.

**Cost:** One more small write to the page cache for each write. Systems other than Linux flush each write.
