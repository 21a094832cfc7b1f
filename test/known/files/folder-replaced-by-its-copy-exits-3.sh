#!/bin/bash
# A web site is copied, and the edited copy takes its place. The old one is then deleted. CONTROL: the new one is no copy.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir srv/a/site
echo old | tee srv/a/site/index >srv/a/site/about
next="cp -a site next"
control && next="mkdir next; echo new >next/about"
midway "$W/srv" "touch srv/z/lock; rm srv/z/lock; cd srv/a; $next; echo new >next/index; mv site last; mv next site; rm -r last" 2>err && right "the backup exits 0"
grep '^not saved.*/site/' err && wrong "a plain deployment makes the snapshot partial"
setup "the backup failed"
