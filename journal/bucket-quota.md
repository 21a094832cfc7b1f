# What a quota counts of a bucket

**The problem.** Only bodies were charged, so keys and headers were free. Refused bodies counted as saved, which left restic no room for its lock.

**Where records are charged.** The client's node can't tell whether a delete makes a marker, or whether that hides an object. The leader can, and it also keeps the accounts. So it drafts a batch, charges its records, and drafts it again with refusals if they don't fit.

**Refused bodies.** The first plan kept counting them as saved. Then, of nine parallel writes of which three fit, the six refused ones would have left no room for the records of those three. They now count as unsaved, and a write that may reuse them pays for them, as backups do.

**Room for locks.** An allowance beyond the quota would break its promise. An allowance after deletes would go to restic's backups, which delete locks all the time. A fixed limit on size suits no two programs.
So a write must leave sixteen times its size, up to a sixteenth of the quota. Writes of one size then stop while much smaller ones still fit.

**Why the gate does not charge objects.** One confirmation covers many writes, and a part or a refused body takes room without any. So bodies pay as they are stored, in `Store.charge`, which both `Stage` and `Join` pass. We looked for a way to confirm bytes that had not passed it, and [found one](bugs/stalled-uploads-get-round-the-quota.md).
