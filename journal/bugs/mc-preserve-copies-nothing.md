# `mc mirror --preserve` exited 0 and copied nothing

MinIO's client adds `metadata=true` to listings and a directive for tags to downloads. `internal/s3` refused whatever it did not list, so both got 501.

A read now ignores the options that can't change its answer, and a listing has the metadata if it asks. A parameter without a value, such as `?acl`, names an operation and is still refused. The real client mirrored 260 files both ways with their modes, and a second run sent nothing.

A storage class is kept as a label, except for the two archive classes: the `aws` command skips objects that are listed with those.

Tests: `TestAReadIgnoresOnlyTheOptionsThatCannotChangeItsAnswer`, `TestAListingHasMetadataIfItAsks`, `TestAStorageClassIsALabel`.
