# Needs: root setpriv
# An owner that even root may not set is a warning.
mkdir src
touch src/a
chown 4001 src/a
backup src
exits 0 "not restored exactly" setpriv --bounding-set -chown meshvault restore --host "$HOST" "latest:$here/src" --target out
