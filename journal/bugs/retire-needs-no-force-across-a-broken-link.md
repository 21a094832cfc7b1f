# `site retire` without `--force` retires a healthy site if one link to it is down

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A site that answers is retired only with `--force`.

**Showed as** Of three sites, only the link between the first and the third is down. The third answers the administrator and the second site, and its backups are being copied. `site retire` for it exits 0 with no warning, and it refuses backups from then on.

**Cause** `retire` (`internal/mesh/expiry/sites.go`) tries only the asked site's own link, for two seconds. It asks no other member, and the command does not try the site itself.

**Fix** The site also asks each other member whether it [still hears](retire-without-force-on-slow-link.md) the one to be retired. A site that no member hears needs no `--force`, even if the administrator can reach it.

**Test** `TestASiteThatAnotherMemberHearsIsNotGone`.

**Cost** Up to five seconds more if another member is down.
