# A change of the default rule lifted a fence that a host remembered

**Found by** a model that wrote none of the code. [A fix](host-keeps-its-old-fence-for-ever.md) caused it, and no release had it.

**Showed as** a backup outside the fence, after the fence's rule had been lost with its site. A change of the default rule was enough, even one from before the fence.

**Cause.** Where the host's rule is lost, the rules that count for it are the wider ones. And a change that was made apart from the lost one counted as later.

**Fix.** Only the rules that the host remembers as its fence count, and only a change whose site was level with every member.

**Test.** `TestAHostFollowsItsRuleOnceThatIsChangedAfterALostChange` now changes a wider rule, and the host's own before the retirement, and demands that neither lifts the fence.
