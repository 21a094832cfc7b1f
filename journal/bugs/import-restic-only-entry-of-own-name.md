# import-restic puts files one level too high if the only entry of "." has the folder's own name

**Kind:** wrong answer

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** `shop/shop/settings` copied as `shop/settings`, after `restic backup .` in a folder `shop` that held only `shop`. No content is lost.

**Cause.** restic records the source's whole path, and neither its working folder nor its arguments. `restic backup .` in `/srv/shop` and `restic backup shop` in `/srv`
both give the path `/srv/shop` and a tree whose only entry is `shop`. So nothing in the repository tells them apart. The script takes the second, which is far more common.
To refuse both would stop the import of every snapshot of one relative name, which works today.

**Why no fix is possible.** The two repositories differ only in inode numbers and times, which mean nothing away from the machine. Other snapshots of the same path can't decide it, since the same path may be saved in both ways. So any importer gives both the same answer, and is wrong for one. The script now says which reading it took (`TestAsAnAdministratorWould/restic`), and the known script still shows the wrong case.

A second reader made both backups of the same inodes with restic 0.14, through `mount --bind shop/shop shop` and one `--time`. The snapshot records, the tree IDs and the lists of blobs were then identical. The other ways out fail too:

- **To refuse** would have to stop every snapshot of one path, absolute or not. `restic backup /data` leaves the same record as `restic backup .` in a `/data` that holds only `data`. The script's remark does not name those.
- **To store both readings** puts a wrong copy into each ordinary snapshot. restic's own layout, `/shop/settings`, is wrong for both.
- **Another snapshot with the same inode** could settle some cases, but not a repository of only such snapshots, and `mv shop/shop` keeps the inode. This was not built.

**How to avoid it:** Restore such a snapshot with restic, and copy it with `meshvault backup --map-path` and `--time`.

**Test.** `test/known/host/import-restic-only-entry-of-own-name.sh`
