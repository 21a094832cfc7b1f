# `export --to s3://…` confirmed a copy, and wrote a local folder

Any text was taken for a folder. `internal/cli` now refuses a URL, or a repository as restic spells one, in every option that takes a folder.

Test: `test/e2e/testdata/host/arguments.sh`.
