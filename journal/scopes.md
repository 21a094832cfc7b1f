# Rights with a scope

## The problem

In a trial as an administrator, a restorer made for a help desk at one site read HR's payroll at another. Every operator saw every host.

## Where the scope is kept

| Option | Verdict |
|---|---|
| In the register of credentials | It could be changed without a new profile. But a site that is cut off, or rebuilding, accepts a certificate whose entry it lacks, and would then know no scope. |
| In the certificate's locality, as for tokens | Release 0.5 reads that field and ignores it for operators, so it would give the holder every host. |
| **The same, with the role written as `scoped-restorer`** | Chosen. Release 0.5 refuses the unknown role in the handshake. |

One path does not pass a certificate: a console's session is a stored identity that every node of the site honours. An older node would ignore its scope, so a site gives a scoped operator no link until format 6 is on.

Operators' credentials are not renewed, but written again. Running `operator add` over the same person's profile keeps its scope, since forgetting one option would otherwise widen it silently.

## Where it is enforced

A filter over every reply, like the one that hides file names from viewers, was the first idea. It can drop the rows of a list, but it can't correct counts, cursors or the choice of `latest`, and it can't see a host's name in a sentence. It also fails open for a reply that nobody has marked.

So there are two small parts. The screen that every call passes refuses a scoped caller all but a list of calls, so a new call is closed until someone adds it. Those on the list, and the console's pages, ask `Identity.Sees`, which also replaced the separate tests of whether a host may know of a snapshot or a bucket. The status keeps its figures and loses its sentences.

The test finds every call in the source, makes each with a scoped certificate, and fails on one that it has no rule for and that is not refused.

## A token for revoked hosts

After an attack, a hundred hosts took a hundred `host add` commands and a hundred secrets to copy, since a token refuses a known name. A token that may take known names by pattern would open every such host's backups for as long as it lasts. So the register lists, for the token, each revoked host with the keys that it had. A name that has had another key since is closed, which makes it work once. The token's own scope matches no name, so a site that lacks the list, or an older node, enrols nobody with it.

The first version overruled the old keys' claims as the host enrolled. The test across a cut then found the host refused as contested at the other site, until the enrolment had arrived there. Now the token's list says so, and that travels first.
