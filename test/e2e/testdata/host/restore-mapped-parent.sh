# The folder above a mapped one lends its mode only if it was said to stand for it.
mkdir -p var/www staging/www
chmod 755 var
chmod 700 staging
touch staging/www/index
backup staging/www --map-path "staging/www=$here/var/www"
restore "latest:$here" --target .
same "$(stat -c %a var)" 755
backup staging/www --map-path "staging=$here/var"
restore "latest:$here" --target out
same "$(stat -c %a out/var)" 700
