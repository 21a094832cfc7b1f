# `import-restic` copied a forgotten snapshot again

The script knew its copies only by their tags in the catalog and the trash. It now also keeps a list for each repository and mesh, and says when it passes over a copy that is gone.

Test: `test/fixed/clients/import-restic-copies-a-freed-snapshot-again.sh`.
