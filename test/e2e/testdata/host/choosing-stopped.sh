# A job that has stopped does not bring back what today's snapshot lacks, unless it is asked for.
mkdir -p root/srv/shop
echo text | tee root/srv/index >root/srv/shop/prices
backup --dataset old root/srv --time 2021-03-01
rm root/srv/shop/prices
backup --dataset system root
exits 1 "name one by its ID" dump latest "$here/root/srv/shop/prices"
same "$(dump latest "$here/root/srv/shop/prices" --dataset old)" text

# One that still runs, and names the path more closely, does.
echo newer >root/srv/shop/prices
backup --dataset old root/srv
backup --dataset system root --exclude shop
same "$(dump latest "$here/root/srv/shop/prices")" newer
