# `trash empty --all` was refused for one host on hold

A model that wrote none of the code found it.

- **How it showed.** While the trash had a snapshot of a host on hold, the command gave up nothing, and exited 1.
- **Cause.** It named all that `trash` lists, and a site refuses a request that has a held snapshot.
- **Fix.** It leaves those out and says how many, as `forget` does. The sites still refuse one that is named by its ID.
- **Test.** `test/fixed/run admin/trash-empty-stops-at-a-host-on-hold`.
- **Cost.** One more call.
