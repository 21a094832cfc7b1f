# `forget --host PATTERN` stopped at a host on hold

A model that wrote none of the code found it.

- **How it showed.** It forgot nothing, where the manual says that it leaves out what is held.
- **Cause.** The command knew only of holds on single snapshots.
- **Fix.** It asks for the holds on hosts, and applies the same test as the site.
- **Test.** `TestForgetLeavesOutAHostThatIsOnHold`.
- **Cost.** One more call.
