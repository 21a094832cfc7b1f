# On a slow line, `runs` listed a failure twice

**Found by:** A model that wrote none of the code.

**Showed as:** At round trips of 510 to 650 ms, one failed hook gave two rows, two seconds apart.

**Cause:** The site's answer came after `reportPatience`, so the agent told of the failure again, and nothing showed that it was the same. The recent fix that has agents tell of unreported failures caused it.

**Fix:** A failure has a key. A site's history takes each key once, and `runs` lists it once also if two sites were told, or if one try reached only the catalog.

**Test:** `test/fixed/run agents/one-failure-is-listed-twice-on-a-slow-line`, and `TestAFailureThatIsToldAgainIsListedOnce` in `internal/admin/fleet`.

**Cost:** Three fields of format 7. Until that is on, the key is dropped and the row can still be doubled.
