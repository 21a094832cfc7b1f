# A folder that was made up stays so, though the last snapshot had the real one.
mkdir -p home/ann/mail
touch home/ann/mail/a
chmod 700 home/ann
backup home/ann/mail
cp -a home/ann/mail frozen
backup frozen --map-path "frozen=$here/home/ann/mail"
restore "latest:$here/home" --target home
same "$(stat -c %a home/ann)" 700
