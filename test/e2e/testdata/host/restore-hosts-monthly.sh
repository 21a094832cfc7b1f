# A job that has run only once, beside a nightly one, is named when it is too old to be restored.
mkdir etc archive
echo text | tee etc/file >archive/file
ago() { date -u -d "$1 days ago" +%FT%TZ; }
backup etc --time "$(ago 11)"
backup archive --time "$(ago 10)"
backup etc
exits 0 "$here/archive" meshvault restore-hosts "$HOST" --target out
