#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A marker excludes private, and one folder deep inside it is named as a source too. CONTROL: it is not named.
mkdir -p home/private/mail/rules && touch home/private/.nobackup && echo text | tee home/private/mail/{inbox,rules/spam} >home/notes
sources=("$W/home")
control || sources+=("$W/home/private/mail/rules")
id=$(save --exclude-if-present .nobackup "${sources[@]}") || setup "no backup"
has "$id" "$W/home/private/mail/inbox" || right "the inbox is left out"
wrong "the snapshot has the inbox, which is excluded and was not named"
