# expect names a pattern that applies to no backup.
touch file
backup file
exits 0 "hosts \"$HOST-typo*\"" meshvault expect "$HOST-typo*" --within 2h
exits 0 'datasets "weekly*"' meshvault expect "$HOST*" --dataset 'weekly*' --within 8d
meshvault expect "$HOST-typo*" --remove
meshvault expect "$HOST*" --dataset 'weekly*' --remove
exits 0 "" meshvault expect "$HOST*" --within 2d
same "$(grep -c "^warning.*$HOST" .said)" 0
