# A pattern follows a source that is saved under its real path.
mkdir -p srv disk/shop
ln -s ../disk srv/data
touch disk/shop/page disk/shop/key
backup srv srv/data/shop --exclude "$here/srv/data/shop/key"
restore "latest:$here/disk/shop" --target out
same "$(ls out)" page
