# `forget --dry-run` of a large selection missed datasets that it would empty

A model that wrote none of the code found it, by reading.

- **How it showed.** With over a thousand snapshots selected, the dry run did not warn that a dataset would have none left, if two calls shared its snapshots.
- **Cause.** A site judges each call by itself.
- **Fix.** The dry run names each dataset in one call. One with over 10,000 selected snapshots is still divided, and gets no warning.
- **Test.** `TestADryRunOfForgetNamesEachDatasetInOneCall`.
- **Cost.** None.
