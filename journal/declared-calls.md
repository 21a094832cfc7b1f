# A call is closed until it says what it is

## The problem

What kind of call a path was stood in five lists, and in two guesses from the roles that may make it. Whether a retired site serves it stood in no list: three features asked, and the rest did not.
Central jobs were added with none of this in view, so any site's administrator could stop every site's backups, and a retired site could end a legal hold.

## The options

| Option | Why not |
|---|---|
| Add a sixth list, of what a retired site serves | The next feature would miss it, as jobs missed the others. |
| Let the members ignore a retired site's later records | They can't tell which were made before the site knew, and a backup or hold from before must count. |
| Let a site's administrator set jobs for the hosts that the site enrolled | A job names hosts by patterns, and reaches those that enrol later. Each job would need an owner, a rule for two owners of one name, and a new format. |
| Fields in `rpc.Method`, and one check | Chosen. |

`Effect`, `ServedBy` and `Audit` have no valid zero. `Rules.Check` also refuses what contradicts the table of roles, such as a change of the mesh that a site's administrator may make. The node runs that check on each call, so an undeclared method is closed and not merely untested.

The check runs before a request is decoded. That lets one test send a malformed request to every path with every kind of credential: an answer of "malformed" shows that the caller would have been let in, and nothing is changed. Its table is written by hand, so that it can disagree with the declarations.

## What changed besides

- The kit's calls arrive as a node's, and used to pass no screen. Now a retired site and a site's old machines refuse them too.
- Whether a late call is refused was guessed from "only administrators may make it". That also caught `check`, `test-restore` and three reads of `seed`, which undo nothing. They no longer ask their caller to confirm.

## What is left

A site that learns of its retirement between the check and the Raft entry makes that one change. It is like a change made a moment earlier, which also counts.
