# A `zstd` that hung at a sending site stopped its copies of compressed files for hours

**Found by:** A model that wrote none of the code, testing the system at its limits.

**Showed as:** None of twelve changed zstd dumps and four gzip dumps had crossed an idle link after 390 s, and both sites said that they were healthy.

**Cause:** A time-out of five minutes counted as a wrong guess of the level, and the next guess ran the same program. Each piece held half of the memory for opening meanwhile. The receiving site asked again for ever, since "being prepared" counted as progress. An optional saving had no deadline.

**Fix:**

- A program that neither reads nor writes for 20 s is dropped for an hour, and `status` warns of it. The node does not wait for it to die.
- The receiving site asks for a segment unopened once it has waited as long as its links would have taken for it and for all that they owe, but at least 30 s and at most ten minutes. The sender then ends the work. That also covers hangs of other kinds. At first that time was [reckoned far too short](opening-is-given-up-too-soon.md).
- A node has at most 1,024 preparations. A search for bases gets 2.5 s.
- Surveys and the routes that wait to be opened now count against the budget. A segment of zstd is charged 320 MiB and not 200, since the program took 50, 94 and 131 MB at levels 3, 9 and 12.

A deadline of exactly the time that sending takes would end all opening: a megabyte costs 100 ms of a processor, and 40 ms of a link of 200 Mbit/s that carries other work meanwhile.

**Test:** `TestAProgramThatHangsIsDroppedAtOnceAndTriedAgainLater` in `internal/format/zstandard`, `TestASegmentIsAskedForUnopenedOnceSendingWouldHaveBeenQuicker` in `internal/mesh/schedule`, and `TestAFileThatCannotBeOpenedInTimeCrossesWhole` in `internal/mesh/replicate`.

**Cost:** While the links are idle and the openers are over 30 s behind, files cross whole that 0.6 would have waited for. A node surveys three long zstd files at once, and not six.
