# A central job saved a working profile whose credentials were one TOML string with `\r\n`

**Found by:** A model that wrote none of the code.

**How it showed:** A restorer of one host restored the profile, and set a quota with it.

**Cause:** The filter guessed at TOML, and knew one escape. It also stopped at 256 KiB, where the profile's reader takes 1 MiB, or twice that in UTF-16.

**Fix:** `config.Recognize` asks the program's own decoder, and shares the limit with `ReadText`. The search for quotes stays beside it, and now ignores indentation and undoes the escapes of JSON and XML. The cache's stamps of central jobs have changed, since a profile that 0.6 had let pass would otherwise be reused unread for ever.

**Test:** `TestACentralJobLeavesOutEveryProfileThatTheProgramLoads`.

**Cost:** A central job reads its files of up to 2 MiB once more after the upgrade.
