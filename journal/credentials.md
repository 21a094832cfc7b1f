# Credentials that work at a site that is cut off

## The problem

A host that fails over during a partition arrives at a site that may never have heard of it. A new host may need
to enrol there, and an administrator may need to revoke one there. So nothing about access can ask another site,
or a central service, at the time of use. These choices were made by argument, not by measurement; the figures
for what they cost are in [admission.md](admission.md).

## Who signs

| Option | Against it |
|---|---|
| One shared secret per host, kept in the catalog | A host enrolled during a partition is unknown on the other side, which is exactly where it fails over to. |
| The root key on every node | Any node could speak for any site, and no site could have an administrator of its own. |
| One authority per site | The first plan. But revoking a stolen node would then revoke every host of its site. |
| **One authority per node, bound to its site's name** | A stolen node costs only the credentials that it signed. Adding a node needs the recovery kit. |

An identity's site is read from the authority's certificate, never from the leaf. That one rule is the whole
of "a site's administrator is nothing special elsewhere".

Certificates are ECDSA P-256, although the catalog signs with Ed25519, because the same port must be able to serve a browser.

## A node's certificate has no date that matters

The plan was short-lived node certificates with a renewal protocol. But a node holds the key that would renew
them, so expiry protects nothing, and it would turn one wrong clock into a partition. Nodes now sign their own leaf, with a key that
exists only in memory, replace it daily, and ignore each other's dates. The dates are there for browsers and curl.
Hosts' and operators' dates are checked, on each call and not in the handshake, so that the refusal can say why.

## A token is a certificate

The usual token is a random secret that the server looks up. It has to reach a site before it works there, and it needs an
endpoint without client authentication. A certificate with the role `token` needs neither: it verifies anywhere, expires,
is revoked and is audited by the code that does so for every other credential. The price is that it is a file of about 2 KB and not one line.

The danger of any multi-use token is enrolling as `db-1` and reading its backups. Refusing known names closes that, except
across a partition, where both sides can give out the same new name. Picking a winner by any rule would sometimes pick the
impostor, so both are refused until an administrator revokes one. A host that merely retries at another site
presents the same key, which is why `enrol` puts the key on disk before it sends it.

Renewal keeps the key. With a new key each time, a stolen credential renewed on the far side of a partition would escape a
revocation that named the old one. `TestEnrolmentAndRevocationAcrossAPartition` tries it.

## The audit log has no opt-in

Asking each handler to write its entry would miss the next handler. The log instead wraps every method that only an
administrator may call, and writes before the handler runs. Entries are catalog records, so the log of a destroyed site survives.

## What review of the first version found

- A restore operator's read was not checked against the snapshot that it named, since the role may read everything anyway.
  But the audit log records that name, so it could be made to lie. The check now applies to them. Administrators are still
  exempt, which spares their restores a walk of the manifest at each node; the cost of that walk was not measured.
- One site's administrator could retire another site or cap its traffic. Both now need wider rights.
- A node that hadn't yet applied a token's revocation could still enrol with it. The check is now repeated inside the replicated step.
- The pattern for valid names, `{0,252}` in a regular expression, took 1.4 ms to compile at the start of every command.

To see whether the tests can fail, the revocation check and the per-snapshot read check were both removed at once. Five tests in `test/security` failed.

## Revoking an administrator

Revocation used to end one key, and left valid every profile that its holder had issued.

| Option | |
|---|---|
| End everything that they issued | A stolen `admin.profile` and a colleague who leaves would both stop every host's backups, for good |
| End nothing more unless asked | The default leaves a way back in |
| **End their operators and tokens, and their hosts only with `--enrolled`** | What can issue or read everything goes. A host's profile reads one host, and the command says how many remain |

The revocation is a rule on the issuer's key as well as a list, since a cut-off site may have let them issue more. Who issued a key is a record of its own, because a renewal at
a site that hasn't heard of the credential would overwrite it. For credentials from before that record existed, the audit log tells.

## A revoked node that runs

Only callers were checked on each call, and servers only at the handshake. So a revoked node could say nothing but was still told everything, answered probes, and counted as up.
A node now checks the other end before each write, and one that knows of its own revocation answers every call as unavailable.

## Details that the manual leaves out

- A node catches up before it answers, so a revocation holds at once within a site. A node that cannot catch up shows only a `status` from the leader, or which nodes answer. It refuses even that if any node in its reach knows of the revocation.
- `node recover` needs the recovery kit without most of the voters, or if the site stopped just after a revocation, since the remaining nodes may have missed one.
- A node can be revoked as soon as `node add`, `node replace` or `site add` has written its folder. One that `init` or `kit` wrote is listed once it has run.
- A new bucket key works at once even at a cut-off site. A node's thief could make up such keys, so once any node has been revoked, a site answers 503 until it has heard of a key.
