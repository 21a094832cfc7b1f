# `aws s3 sync` never sent an edit that was made during the upload

**Found by** a model that wrote none of the code, testing the S3 protocol.

**Showed as** a restored file without its edit, after two later syncs that sent nothing and exited 0.

**Cause.** An object was dated by the end of its upload. Amazon dates a multipart object by its start, and sync skips a file of the same size that is not newer than its object.

**Fix.** Clients see the start of the upload, or the arrival of a PUT. The order of versions, locks and `bucket open --before` still go by the end, so a stolen key can't date junk before its attack.

**Test.** `TestAnObjectIsDatedByTheStartOfItsUpload`.

**Cost.** Two bytes or more for each slow object. It needs format 5 at every site. Objects from before that keep their dates.
