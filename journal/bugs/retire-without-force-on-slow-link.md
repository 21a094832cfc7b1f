# `site retire` without `--force` retires a site that is in contact, if its link is slow and busy

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** A site that answers is retired only with `--force`, and sites make contact over links of under 200 kbit/s.

**Showed as** s0 is fetching a snapshot from s1 over 150 kbit/s, with a round trip of 250 ms. `status` and `site list` show s1 in contact, yet `site retire s1` exits 0 after 2 s. At 500 kbit/s and above it was refused.

**Cause** `retire` in `internal/mesh/expiry/sites.go` takes a site for gone unless a new connection to it is greeted within `catchUpTime`, which is 2 s. It ignores the contact that the leader has.

**Right result** A site that the leader is in contact with needs `--force`.

**How to avoid it** Read `site list` first. `site add NAME --kit KIT` takes the site back.

**Test** `test/known/record/retire-without-force-on-slow-link.py`
