# Files in a newly mounted image were saved with the bytes of another image's files

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0 and a passed `restore --verify`, with the files of `app/1.0` under `app/1.1`. Both were squashfs images with one fixed time.

**Cause.** A file's identity is its inode and birth time, without the device, whose number changes at a reboot. squashfs has no birth time, so the new image passed for the old one, moved or renamed.

**Fix.** A folder without a birth time takes only the cache's record of its own path. Its old neighbour still serves as the base of deltas.
Another image that is mounted at the same path, with the same inodes, sizes and times, still passes for unchanged. That is the manual's limit on edits that change none of those.

**Test.** `TestAsAnAdministratorWould/images`.

**Cost.** On a file system without birth times, a folder that was moved is read again.
