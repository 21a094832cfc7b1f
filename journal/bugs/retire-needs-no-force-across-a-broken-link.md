# `site retire` without `--force` retires a healthy site if one link to it is down

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A site that answers is retired only with `--force`.

**Showed as** Of three sites, only the link between the first and the third is down. The third answers the administrator and the second site, and its backups are being copied. `site retire` for it exits 0 with no warning, and it refuses backups from then on.

**Cause** `retire` (`internal/mesh/expiry/sites.go`) tries only the asked site's own link, for two seconds. It asks no other member, and the command does not try the site itself.

**Right result** The command is refused if any member, or the command itself, reaches the site.

**How to avoid it** Look at `site list` at every site before you retire one.

**Test** `test/known/operator/retire-needs-no-force-across-a-broken-link.py`
