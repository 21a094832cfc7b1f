# Dry runs kept what would go

A model that wrote none of the code found it.

- **How it showed.** At a rebuilt site the dry run of `--delete-after` expired nothing, and then all went. That of `host retire` kept snapshots whose locks end first.
- **Cause.** A preview went by this site's running time, although another site applies the limit. That of a retirement moved the clocks on, and not the locks.
- **Fix.** The preview of a change goes by dates alone. That of a retirement passes over locks that will have ended, and copies that are on their way.
- **Test.** `TestAPreviewShowsAllThatMayEnd`.
- **Cost.** A dry run may name a snapshot that goes only later.
