# A central job saved a profile whose lines had a prefix

**Found by:** A model that wrote none of the code.

**How it showed:** A profile in a patch, a comment or a log restored whole, and the run was `saved`.

**Cause:** The search kept every digit of base64 in a block, so a prefix such as `+` or a log's date spoilt the certificate. Release 0.6 has it too, and the fix for escaped profiles had left it.

**Fix:** The search also decodes the last 64 digits of each line, and looks for the mesh's mark in those bytes.

**Test:** `TestAFileThatQuotesACredentialMakesACentralJobPartial`.
