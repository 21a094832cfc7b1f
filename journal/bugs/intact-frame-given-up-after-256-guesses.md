# A frame whose pages were all there was given up after 256 guesses

**Found by:** A model that read the code.

**Showed as:** In a unit test, one shard was gone, and two had lost the page that holds their sums. Those two had ten bad pages in one frame, none in common. `Settle` did not restore the frame, so repair would have given it up.
A frame that followed a hole was lost too if the first version of its header was wrong.

**Cause:** Without sums, only the frame's tag tells which version of a page is right. `Settle` tried mixtures one by one, and 256 cover eight pages. It also took the zeros of an unreadable page for a version.

**Fix:** Unreadable pages are left out. GCM's tag is linear, so the right mixture is now solved for. That is exact for up to 64 choices in a frame, and leaves 64 bits of the tag as proof. Pages on which two sources agree do not count at first.
With more choices, it tries 4,096 sets of 64 places at which the right source changes, which finds a few long scratches. The search for the next frame tries each version of its header.

**Test:** `TestManyBadPagesInOneFrameLoseNothingWithoutTheSums` and `TestAPageThatIsWrongEverywhereCostsOnlyItsFrame`.

**Cost:** Only for a pack in that state: one pass over the frame for each version, and memory for all disputed versions.

**What is left:** Over 64 pages of one frame that read back wrong without an error, scattered over two shards that have both lost their sums, while a third is gone. A frame has up to 257 pages and its tag 128 bits, so the tag can't settle every such case.
The first page of three shards is then bad or gone, which is more than the manual promises to survive.
