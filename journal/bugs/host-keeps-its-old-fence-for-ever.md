# A host never learnt a new fence once it had heard of a change that was then lost

**Found by** a model that wrote none of the code.

**Showed as** exit 10 at every backup, for a fence that named only a retired site, although the rule had been set again and `UNAWARE` was empty.

**Cause.** A site tells a host its fence only if it has every change to the rules that the host has heard of. A change that was lost with its site never comes.

**Fix.** The host remembers the names of the rules that fence it. A site also answers if each of those has a change that the host has not heard of, and whose site had just fetched the records of every member. The missing changes were then lost before that one was made.

**What failed.** The [first fix](default-rule-lifts-a-lost-fence.md) took any rule that counts for the host, and any change that all members had acknowledged.
On paper, the host's positions covered only the changes that stand. So the *predecessor* of a lost change looked new, and a site that had merely been rolled back would have lifted the fence. Each change now records what its author had heard, and the positions cover that.

**Tests.** `TestAHostFollowsItsRuleOnceThatIsChangedAfterALostChange`. `TestAHostRefusesASiteThatHasLostTheFence` still passes.

**Cost.** It needs format 7 between sites. `placement set` and `remove` ask every member first, and wait up to three seconds for a silent one. A host that last backed up with 0.6 knows no names, so it follows only a rule whose patterns cover it.
