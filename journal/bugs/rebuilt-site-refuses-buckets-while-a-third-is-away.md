# A rebuilt site refused all of S3 while any third site was away

**Found by** a model that wrote none of the code, checking [an earlier fix](rolled-back-site-denies-confirmed-objects.md).

**Showed as** 503 for every request of every host, although the site had the bucket back and took backups.

**Cause.** The absent site may have writes that the rebuilt one had confirmed, and [every answer can depend on them](../s3-admission.md).

**Fix.** None. We let the site take uploads without a condition, which [lost a version](rebuilt-site-skips-a-lost-setting.md), and undid that.

**Test.** The script `storage/rebuilt-site-refuses-buckets-while-a-third-is-away`, which is expected to fail.

**Cost.** Hosts need another site until the absent one returns or is retired.
