# Ambiguous lengths and dates ended data

A model that wrote none of the code found it. No recent fix caused it.

- **How it showed.** `--delete-after 6m12h` was twelve hours, beside a `--keep-within 6m12h` of half a year. `forget --before 2026-01-01` took that day too.
- **Cause.** Only a final `m` was refused. A bare date meant the end of its day for every command.
- **Fix.** A limit or a lock with an `m` ahead of a larger unit is refused. `forget` and `hold --remove` take only what both readings of a date select, so that `--latest` does not move to other snapshots.
- **Test.** `TestALengthWhoseMinutesMayBeMonthsIsRefused` and `TestADateKeepsItsOwnDayFromForgetAndNotFromHold`.
- **Cost.** A script that meant the day too must add a time.
