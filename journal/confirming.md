# One confirmation for every write

## The problem

"Saved" has four parts: a spare, no hidden rot, the quota, and an entry of the log that is settled on the disks. Each caller added them by hand. A model that wrote none of the code tabulated the gaps, and `TestEveryConfirmationHoldsAllOfSaved` then showed them on the old code:

| Path | Spare | Rot | Settled |
|---|---|---|---|
| A commit | Yes | Yes | Yes |
| A repeated commit | **No** | **No** | Yes |
| A PUT | Yes | Yes | **No** |
| A copy, or the completion of an upload | Yes | **No** | **No** |
| A repeated completion | **No** | **No** | **No** |
| A restore point | **No** | **No** | Only through the audit log |

## The rule

`gate.Confirm` runs the four steps in order, and gives its caller the claim only in between. `Reconfirm` runs them for a snapshot that is listed already. A linter keeps all but seals and periodic points from `Present`, which demands only the spare.

- **Objects pay as their bytes are stored,** and the leader counts their records. So they pass `Prepaid` as their charge, and the table test shows that a quota refuses each path.
- **Bytes that a client sent in the last hour get no second look,** since the site stored or inspected each chunk as it came. A backup's new packs count as long. All other bytes of an object are inspected.
- **While disks are full, the opening of a restore point is settled only if that succeeds.** Otherwise nobody could restore. Deletes had the same excuse until they got [a reserve](confirm-what-is-recorded.md).

## Options

| Option | Why not |
|---|---|
| A claim with hidden fields | The claim is stored in the log, and older nodes must read it. Settling also comes after the claim is used, so no type can demand it. |
| Check every periodic point for rot | A lone site would read each busy bucket once an hour. Such a point confirms nothing to anybody, and like a snapshot from another site it needs only a spare. |
| Check a point before it is listed | A busy bucket's seal is freed within seconds, so the check would need a pin. Its point could then follow one of a later state. |
| Have a completion read all its parts | That doubles the disks' work for nearly all large objects. |
| Send a late error inside an answer of 200, as Amazon does | A client that overlooks it takes the write for saved. A broken connection can't be overlooked, although Amazon's library for Go does not try again after one. |

## Wrong guesses

- The first fix covered only a commit with the same tree. A backup that begins again after its commit finds other files, and the log answers it with the first snapshot.
- A completion that reads hours of old parts outlasts a client's time-out of a minute, at every try. After 40 s the node now begins the answer and sends spaces. The version's ID is therefore [chosen first](bugs/slow-copy-has-no-version-id.md).
- The test's rot was at first no silent rot: the nodes' review saw that the files had been written to, and copies passed on the old code.
