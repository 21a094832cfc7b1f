# While a snapshot's file list was lost, a site freed no data of its host, not even of later backups

**Found by** a model that wrote none of the code.

**Showed as** a `gc` that freed nothing of a later, forgotten backup. The lost snapshot was locked for seven years, so nobody could forget it. Where the pack table could not name the host's packs, the site freed nothing at all.

**Cause.** Collection kept every pack of the host, whenever it was written.

**Fix.** From format 5 on, the pack table notes its last pack when a snapshot is hidden, or at the first collection after an upgrade. Collection keeps only the packs up to that shield.
A further loss, or the return of a lost pack, moves chunks, and so extends the shield over all present packs.

A host sends everything again after a loss, so a later pack may have the only copy of a chunk that the snapshot had lost. An earlier attempt gave up on that. But the index has the names of a lost pack's chunks.
It now keeps them for as long as the table keeps the pack's remains, and collection counts those chunks as live.

**What is left.** The first form of this fix trusted the index, and a test lost such a chunk after one node had crashed. An index that is built again lacks those names. So each collection counts them.
If any are missing, it keeps all packs of the snapshot's host as before, and frees only other hosts' later ones.
Packs that no listed snapshot has used, such as those of a failed backup, still stay. They can't be told from what was salvaged after a rollback.

**Test.** `TestALostManifestKeepsAllThatItMayNeedAndNoLaterBackup`, `TestAHostsLaterPacksStayIfTheIndexHasForgottenWhatWasLost` and `TestAShieldCoversThePacksToWhichChunksMayHaveMoved`.

**Cost.** A new command in the log. Hiding a snapshot voids the verdicts in the queue, as the loss itself does.
