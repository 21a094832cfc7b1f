# A site dropped its surplus copy although the data had rotted at every keeper

The project's own records named it as a limit. A test on virtual time then showed it.

- **How it showed.** With the same data erased unnoticed at both keepers, a branch dropped the last sound copy.
- **Cause.** Only a host's only keeper looked for rot before it answered.
- **Fix.** One of several keepers looks, chosen by the host's name. It passes over what is also in a later snapshot that the asker keeps, since that gets its look when its own turn comes. Otherwise each night's drop would read all of the host's data.
- **Test.** `TestOneOfSeveralKeepersLooksForRotInWhatABranchGivesUp`.
- **Cost.** A drop takes a second question. One keeper reads what each night has replaced, and a moved host's data once, unless that has three spares. If the later snapshot is forgotten, what the two shared gets no look. A keeper of release 0.6 does not look.
