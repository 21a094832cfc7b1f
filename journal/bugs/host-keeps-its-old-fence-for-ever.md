# A host never learnt a new fence once it had heard of a change that was then lost

**Found by** a model that wrote none of the code.

**Showed as** exit 10 at every backup, for a fence that named only a retired site, although the rule had been set again and `UNAWARE` was empty.

**Cause.** A site tells a host its fence only if it has every change to the rules that the host has heard of. A change that was lost with its site never comes.

**Fix.** A site also answers if one of the host's own rules has a change that the host has not heard of, and that every member has acknowledged. Each member's earlier changes have then arrived, so the missing ones are lost, and an operator has spoken since.
The host remembers its rules' names, so that a removal counts too.

**What failed on paper.** The host's positions covered only the changes that stand. So the *predecessor* of a lost change looked new, and a site that had merely been rolled back would have lifted the fence. Each change now records what its author had heard, and the positions cover that. A change from release 0.6 has no such record, and never counts as new.
Asking all members afresh would prove the loss, but not that an operator has decided anything since. Clocks can't order changes across a cut.

**Tests.** `TestAHostFollowsItsRuleOnceThatIsChangedAfterALostChange`, in which a rule for other hosts lifts nothing. `TestAHostRefusesASiteThatHasLostTheFence` still passes.

**Cost.** It needs format 7 between sites. A host that last backed up with 0.6 knows no names, so it follows only a rule that is set, and not a removal.
