# A site's room

Five bugs had one cause: placement, repair, health, the admission of copies and the forecast each had their own idea of how much room a site has. Two of them lost backups with a rack.

**The rule.** A site's room is what it can place with two spares, and so that it outlasts a rack or a machine. `stripe.Room` applies it to one pack, for writers and for repair. `stripe.Usable` applies it until the site is full, on paper, and every figure of free room comes from that.

## When a rack is full

- **Go on in the racks that have room.** That was the bug.
- **Refuse as soon as the site's usual code no longer fits.** Simple, but two racks with room can still hold 2+2, which outlasts either. Racks with room for 1, 3 and 5 parts would use 3 of the 9.
- **Narrow the code, and refuse when one rack is left.** Chosen. The same racks use 7 of the 9. Racks of 4, 3 and 3 equal nodes use 93% of their disks, and racks of 6, 2 and 2 use 60%, both with two parity shards.

Collection is never refused, since it is what makes room. If the other racks' reserves are gone too, its packs are a problem in `status` until repair has spread them.

## How free room is counted

- **The sum of the nodes'** was 4.3 times too much for nodes of 1, 6 and 6 parts.
- **The best that any placement could do** is a short formula, but placement doesn't look at free room, so it would promise too much. Not built.
- **Filling the nodes on paper,** one step for each node that fills, is within 5% of what `Place` goes on to store, in the ten layouts of `TestTheFreeRoomOfASiteIsWhatItGoesOnToUse`. The first version kept the third parity shard to the end, and was 17% too high for racks of 6, 2 and 2.

It leaves out what rebalancing will gain. So after a node is added to a full site, the figure grows as shards move to that node.

## Nodes that are down

The first fix took a node's last report for its room until the node counted as gone. That is after one minute, which is less than most machines take to boot. Keeping the report for good would have kept the site full after `gc`.
So the roster moves the report by the node's share of what the site has gained or freed since. A node that has itself restarted meanwhile has no such report, and takes the other to have room.
