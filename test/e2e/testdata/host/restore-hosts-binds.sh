# Needs: root
# Two jobs that both found something mounted at a folder may have seen different disks.
mkdir -p big/www srv/www etc opt
mount -t tmpfs none big
mkdir big/www
echo text | tee srv/index big/www/deleted >big/www/contracts
mount --bind big/www srv/www
backup --dataset live srv etc
rm srv/www/deleted
backup --dataset live srv opt
meshvault restore-hosts "$HOST" --dataset live --target out --verify
same "$(ls "out/$HOST/live$here/srv/www")" contracts

backup --dataset beside srv etc
backup --dataset added srv
umount srv/www big
mount --bind big/www srv/www
backup --dataset beside srv opt
touch srv/www/stray
backup --dataset added srv opt
for dataset in beside added; do
	exits 0 "a disk that it did not see" meshvault restore-hosts "$HOST" --dataset $dataset --target out --verify --delete
	same "$(cat "out/$HOST/$dataset$here/srv/www/contracts")" text
done
