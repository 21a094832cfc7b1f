# Over 150 kbit/s, `status` calls a busy link unreachable for some seconds at a time.

**Found by:** The author of [an earlier fix](slow-catch-up-sends-thrice.md), as what that left.

**Kind:** wrong answer

**Showed as:** In six catch-ups of 3 MB over 150 kbit/s and 250 ms, four had moments of up to 8 s in which `status` called the link unreachable. All six arrived, after 200 to 229 s, where the link alone takes about 175 s. An earlier run had not arrived after 281 s, which did not happen again.

**Cause:** Such a link loses about a sixth of its packets when it is full. The rest is from reading the code. A probe that is lost several times in a row counts as missed, unless bulk is arriving from the same node, which it never is at the sender. The next probe then has 1.5 s for a handshake with another node (`Reachable` in `internal/mesh/wan/link.go`).

**How to avoid it:** Take a link that slow for lost only if it stays so for a minute. No data is lost, and the catch-up goes on by itself.

**Fix:** None yet. Letting those 1.5 s grow with the slowness of the last probes did not end it: in two runs one and four of twelve directions still showed it, against five and six. It also delays the news of a real cut, so it was left out.
