# Sites that mended each other's damage ignored link limits

**Found by:** A reading of the code.

**Showed as:** In a test, eight seconds' worth of a capped link came at once.

**Cause:** Remains were asked for by name, 64 chunks at a time, outside the scheduler that keeps the caps.

**Fix:** Whatever is fetched outside the queue is charged to the same allowances, waits its turn, and asks for about a second's worth at a time (`named.go`). It also counts in the link's received bytes.

**Test:** `TestChunksThatAreAskedForByNameKeepToTheCap` in `internal/mesh/replicate`, and `TestChargesKeepToTheCaps` in `internal/mesh/schedule`.

**Cost:** Mending takes as long as the cap says.
