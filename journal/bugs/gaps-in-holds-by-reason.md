# Three gaps in holds by reason

A model that wrote none of the code found them. [The fix that gave holds their reasons](ransomware-steps-remove-a-legal-hold.md) caused them.

| How it showed | Cause | Fix |
|---|---|---|
| A hold at a site that had just been rebuilt lost its reason | The reason waited for format 7 between sites | It waits only for the site's own format, since other sites can skip it |
| `hold --remove --reason ''` ended the holds without a reason | An empty value was not refused | It is refused |
| A host read why it was held | Every description of a snapshot had the reasons | Only a list for an operator without a scope has them |

The tests are `TestAHoldHasItsReasonWhateverTheFormatBetweenSites` and `TestAReasonIsNotEmptyAndNoHostReadsIt`. The fixes cost nothing.
