# A retired host's bucket, emptied with a new key, keeps a restore point

A model that wrote none of the code found it. It is open.

- **How it shows.** The restore point that is made after the deletes has the deleted objects, and outlasts the retirement. Retiring the host again ends it, as the manual says.
- **Cause.** A retirement covers no restore point that a later key may have written to, and a point does not say whether it has such a write.
- **Not fixed, and no code was tried.** Each of these rules would end a later owner's data:

| A later point is covered if | Counter-example |
|---|---|
| The later key is revoked, and the bucket is empty | Ransomware deletes a new owner's objects, and an administrator revokes the key. |
| It has as many versions and bytes as the last covered point | The new owner uploads the same repository again. |
| Its newest version is dated before the retirement | A site's clock is slow. |

An exact rule needs each seal to carry the positions of the last writes that added a version, apart from those that removed one. That changes the format of seals, and how they merge.

- **Test.** `test/known/run admin/retired-hosts-emptied-bucket-keeps-its-points`.
