# A retirement ended a later machine's imports

A model that wrote none of the code found it. No recent fix caused it.

- **How it showed.** One backup of the old machine was dated a year ahead, and imports for the new one expired with the retirement.
- **Cause.** Imports all have the same order, so only the date said whether the retirement knew of one.
- **Fix.** The retirement also has the positions of the host's imports in the logs, and both must agree.
- **Test.** `TestARetirementCoversNoLaterImportThoughABackupWasDatedAhead`.
- **Cost.** An import that is undeleted after the retirement stays until the host is retired again. A retirement that release 0.6 made still goes by the date.
