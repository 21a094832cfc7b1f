# A reply showed a host whether the site already had a chunk

**Found by** a model that wrote none of the code.

**Showed as** three small files that came back in the order 1, 0, 2 if another host had saved the second.

**Cause.** A read returned blocks as they were stored. Their order and encoding depend on who sent each chunk first.

**Fix.** A host's reply is encoded anew, in the order of its request. Sorting alone would leave the encoding to tell. Operators may read every snapshot, and still get the stored blocks. Timing and a quota remain as signs, as with any deduplication across hosts.

**Test.** `TestAReplyDoesNotShowWhatTheSiteHad`.

**Cost.** A host's `dump` of a 245 MB tar file took 1.25 to 1.42 s of the nodes' processors, and 0.50 to 0.70 s before (four runs each, on a busy machine). On the site's LAN its reply is no longer compressed.
