# End-to-end tests depended on the machine's speed

**Found by** running 14 copies of `TestACompressedDumpCostsWhatThePlainOneDoes` on 12 cores, and by reading the other tests.

**Showed as** three copies running out of time, and two counting too many bytes.

**Cause**

- Most tests had two minutes for all their steps together.
- A node that has not opened a compressed file within 15 s sends the rest whole, and said nothing. One such stall takes the gzip dump from 0.19 MB to 1.3 MB. That was shown with an injected stall: four copies on one core did not bring it about, so the two failures are put down to it without proof.
- `TestLatestComesFromWhicheverSiteHasIt` had the 26 s that 64 MiB take at 20 Mbit/s to restore a snapshot and kill its site. It was not seen to fail.

Wrong guesses: the choice of coder, and slow calls between nodes. With either forced, the ratio stays between 1.29 and 1.34.

**Fix** A test has until shortly before `go test` gives up. Each wait, and each command that the harness runs, keeps its own two minutes. The node logs such a stall, and the test measures another night, with other rows, only if a log shows one or a new leader. The other test holds its copy back at 64 kbit/s.

**Test** Those two.

**Cost** A command that hangs outside the harness's limit is reported later.
