# `site retire` without `--force` retires a site that is in contact, if its link is slow and busy

**Found by** a model that wrote none of the code, testing the core

**Promise** A site that answers is retired only with `--force`, and sites make contact over links of under 200 kbit/s.

**Showed as** s0 is fetching a snapshot from s1 over 150 kbit/s, with a round trip of 250 ms. `status` and `site list` show s1 in contact, yet `site retire s1` exits 0 after 2 s. At 500 kbit/s and above it was refused.

**Cause** `retire` in `internal/mesh/expiry/sites.go` takes a site for gone unless a new connection to it is greeted within `catchUpTime`, which is 2 s. It ignores the contact that the leader has.

**Fix** Without `--force`, a site that opens no new connection in time is watched on the leader's link, until it either answers again or is out of contact.

**Test** `TestASiteThatAnotherMemberHearsIsNotGone` covers that watch at another member.

**Cost** Retiring a site that has only just died takes some seconds more.
