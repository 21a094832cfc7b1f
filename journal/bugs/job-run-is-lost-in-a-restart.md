# `job run` starts nothing if the nodes restart before the agent connects

This bug is open. A model that wrote none of the code found it.

- **How it shows.** A host's line was out for ten seconds, while the nodes were restarted one by one. The command exited 0, and the job never ran.
- **Cause.** A request lives only in the memory of the nodes that were up when it was made. No recent fix is known to have caused it.
- **Fix.** None has been tried. A node that starts could fetch the live requests from the others.
- **Test.** `test/known/run agents/job-run-is-lost-in-a-restart`.
