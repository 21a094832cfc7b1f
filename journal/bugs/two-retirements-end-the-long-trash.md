# Two `site retire --force` commands that run at once retire both running sites with the long trash period, and their trash can no longer be undeleted.

**Kind** security

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** The site with the longest trash period must be stopped before it is retired. No administrator can empty the trash early without the recovery kit.

**Showed as** s1 and s2 keep their trash for 90 days and s0 for 2 s. Two commands at s0, one for each, both exited 0. s0 then freed a forgotten snapshot, and `undelete` exited 1 at all three sites. One after the other, the second command is refused.

**Cause** `retire` in `internal/mesh/expiry/sites.go` reads the members and runs `spareLongestTrash` before it proposes, and nothing checks that again when the retirement is applied. Each command counts on the site that the other retires. 81cd221 has no such guard at all, so the fix is incomplete.

**Right result** One of the two is refused. The same should hold if they are sent to different sites.

**How to avoid it** Give the long trash period to one site only, and watch `audit` for `site retire`.

**Test** `test/known/retention/two-retirements-end-the-long-trash.py`
