# `host list` hid a revocation

A model that wrote none of the code found it.

- **How it showed.** After `credential revoke --enrolled`, the host was refused and not marked as revoked.
- **Cause.** The mark came from the test of whether a host is still expected to back up.
- **Fix.** It goes by the credentials' states, as `credential list` does.
- **Test.** `TestRevokingAnAdministratorEndsWhatTheyIssued`.
- **Cost.** `host list` reads each listed host's credentials.
