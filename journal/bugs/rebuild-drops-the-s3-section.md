# `kit rebuild-site` dropped the `[s3]` section of a node

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** The command kept the other settings of a `node.toml` that it replaced, but not its S3 domains and certificate.

**Cause.** The section was missing from the settings that are carried over.

**Fix.** It is carried over.

**Test.** `TestRebuildingKeepsEditedSettings` in `internal/kit`.

**Cost.** None.
