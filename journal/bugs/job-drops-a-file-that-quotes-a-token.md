# A job left out any small file that quoted a token, and the centre heard that all was saved

**Found by:** A model that wrote none of the code.

**How it showed:** Terraform's state file, which held an enrolment token, was in no snapshot. `runs` said `saved`.

**Cause:** A match of the search counted as an exclusion that the operator had asked for.

**Fix:** Only a file that is a credential and nothing else is left out quietly. Any other counts as unreadable: the run is partial, and the last saved version is carried forward if it has no credential itself. The snapshot's annotation `gaps` has the cause, from a fixed list, so that `runs` can say why without a name.

**Test:** `TestAFileThatQuotesACredentialMakesACentralJobPartial`.
