# A relayed S3 request could go to another bucket

**Found by** a model that wrote none of the code, with boto3 in host style.

**Showed as** confirmed objects that were in another bucket, and 404 for one that existed. A node lagged, and a newly added node had no `[s3] domains`.

**Cause.** The fix that has a lagging node pass requests on. The node that answered read the host name by its own domains.

**Fix.** The first node sends its domains along, in a header that counts only from a node. Nodes of release 0.4 don't know the header, and so get no relayed request.

**Test.** `TestARelayedRequestNamesTheBucketThatItsFirstNodeWouldHaveUsed` and `TestAClientCannotSayWhichDomainsCount`. No test has a node of release 0.4 as the only deputy.

**Cost.** The first node that is upgraded has no deputy, and answers as release 0.4 does while it lags.
