# On a slow line, `runs` lists a failure twice

This bug is open. A model that wrote none of the code found it.

- **How it shows.** At round trips of 510 to 650 ms, one failed hook gave two rows, two seconds apart.
- **Cause.** The site's answer comes after `reportPatience`, so the agent tells of the failure again. The request has no key by which the site could know it. The recent fix that has agents tell of unreported failures caused it.
- **Fix.** None has been tried.
- **Test.** `test/known/run agents/one-failure-is-listed-twice-on-a-slow-line`.
