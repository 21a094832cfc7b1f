# A mesh administrator could end a site's long trash period by retiring that site

**Found by** a model that wrote none of the code, testing access.

**Showed as** a snapshot with 90 days left that no site would undelete.

**Cause.** `--force` retired any running site.

**Fix.** The site asks the others for their trash periods, and refuses to retire one that answers and has the longest. Stopping its nodes, which a stolen profile can't do, is the way out. Demanding the kit for every `--force` would have broken scripts that endanger nothing.

**Test.** `TestTheSiteWithTheLongestTrashIsNotRetiredWhileItRuns`.

**Cost.** A site that the retiring site can't reach within 5 s is not protected.
