#!/usr/bin/env bash
# A disk is mounted only for the job that saves archive/*, and srv is saved later. Control: the job names archive itself.
. "$(dirname "$0")/host.bash"

mkdir -p srv/archive
touch -d yesterday srv/archive
echo text >srv/index
memory "$W/srv/archive"
mkdir srv/archive/{2025,2026}
echo text | tee srv/archive/2025/contracts >srv/archive/2026/contracts
sources=(srv/archive/*)
control && sources=(srv/archive)
save --dataset archive "${sources[@]}" >/dev/null || setup "the backup of the archive failed"
umount srv/archive || setup "the disk stays mounted"
save --dataset system srv >/dev/null || setup "the backup of srv failed"

meshvault restore "latest:$W/srv/archive" -H web --target out >said 2>&1 || right "the restore does not say that all is well"
[ -f out/2026/contracts ] && right "the archive is restored"
grep -q 'dataset archive' said && right "the other job is named"
wrong "the target has $(find out -type f | wc -l) files, with exit 0 and no word of the job that saved the disk"
