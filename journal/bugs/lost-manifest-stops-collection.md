# One snapshot whose file list was lost stopped all freeing of space

**Found by** a model that wrote none of the code, checking the record of clients' requests.

**Showed as** a `gc` that freed nothing of another host's forgotten 40 MB, after a rollback had left snapshots without their manifests.

**Cause.** Such a snapshot may return with the remains of its packs, so its chunks must be kept, and without the manifest they can't be marked. The pack table knows which hosts use each pack, but after a loss it took that pack's users to use every pack.

**Fix.** The users of a lost pack now inherit the packs into which it was salvaged, and the table notes that their chunks can still be traced. Collection then keeps the packs of the snapshot's host, the bases of those, and packs that nobody is known to use. It frees the rest.

Giving the snapshot up unasked was rejected, since it may still return. Collection still keeps all older packs where the table can't know, which is [open](lost-manifest-stops-upgraded-site.md):

- The host has a snapshot that was listed on another host's base, or lost a pack under an earlier release.
- Remains have been abandoned since the host lost a pack, or are being stored again.
- The site has lost a pack that counted as used by all, and that damage has not healed.

**Test.** `TestALostManifestKeepsOnlyWhatItsHostMayNeed`.

**Cost.** A new, optional field in the log's declaration of a loss.
