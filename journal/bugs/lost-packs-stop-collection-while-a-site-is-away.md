# A site that has lost packs frees nothing while another site is away

**Found by** a model that wrote none of the code, tracing a drill.

**Showed as** a `gc` that freed none of another host's forgotten 40 MB, and said to restore contact.

**Cause.** The damaged snapshot's file list is only at the site that is away, so collection can't mark its chunks. It goes on beside a snapshot that is lost everywhere, but not beside one that a site may bring back.

**Not fixed, and no code was tried.** The same shield could cover this case, but the sweep's cover and a refetch that is half done would both need new rules, in the code that guards the fifth promise. The brief lets freeing wait for every site.

**Test.** `test/known/record/lost-packs-stop-collection-while-a-site-is-away.py`.
