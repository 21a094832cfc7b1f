# An old expectation hid a job's missed nights

A model that wrote none of the code found it.

- **How it showed.** After `expect mail --never`, a later machine of that name missed five nights, and no report said so.
- **Cause.** Any expectation went before a schedule, and the two reports each had their own rule.
- **Fix.** Both ask `dues`. An expectation asks less than a schedule only if its record is later than the job's last change and the host's enrolment. That goes by Lamport clocks, so no wrong date matters, and expectations from release 0.6 have one too. Always letting the stricter count was rejected, since a host that is gone could then not be written off.
- **Test.** `TestAnOlderExpectationHidesNoJob`.
- **Cost.** After a job is changed, hosts that were only written off are late again, until they are retired or written off again.
