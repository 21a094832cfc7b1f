# A site that kept a bucket again erased or denied its own writes, or waited for them without end

**Found by** a model that wrote none of the code. Placement rules were new, and their guard had all three holes.

**Showed as** 20 confirmed objects gone at every site, if the bucket had 16 logs. After an election, 404 for them while their keeper was away. And 503 without end once that keeper was lost.

**Cause.** The site went on numbering writes in its old log, so a seal without the earlier ones seemed to cover them. A guard held requests back instead. It took a record without room for the log as proof, ended with the log, and never asked whether the writes could still come.

**Fix.** A site numbers its writes in a new log each time that it has left a bucket. It keeps the last writes that it showed, and answers 503 until the whole vector has them. The leader ends that wait once it has heard every member and none of the seals known by then can bring more, and `status` then warns. At first it waited for later seals too, which a tester showed never to end in a busy bucket. The new log differs from the catalog's only in its last 16 bits, so a rebuilt site still knows it for its own.

**Test.** `TestAReturningKeeperNeverDeniesWhatItHasConfirmed` and `TestAKeeperGoesOnWithoutWritesThatNoMemberHasAndErasesNone`. `TestAged` repeats these and others on buckets of over 16 logs.

**Cost.** It needs format 7, and until then a former keeper keeps its last seal. A lost bucket answers 503 while any member is away.
