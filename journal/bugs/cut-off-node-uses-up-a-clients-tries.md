# A node that was cut off used up an S3 client's three tries

**Found by:** CI, in the test of the packaged balancer. Release 0.6 has it too, for a shorter time.

**Showed as:** One PUT of 3,294 failed with "this node has not caught up with its site", when the leader was cut off from the other nodes.

**Cause:** The node knew that it was alone after about 1.0 s, and refused at once. HAProxy marked it down after 1.5 s. Meanwhile it sent each new try to the node with the fewest connections, which was the one that closed them. A log of every try showed four second refusals in three runs.

**Fix:** A node that can't serve, and has no other node to pass the request to, answers no sooner than a second after the request came.

**Test:** The `cut` case of `test/grey-failures/s3`, which fails only by chance without the fix. With it, no request needed a third try in four runs.

**Cost:** A site without a leader takes a second to refuse an S3 request.
