# A bucket was "held at" sites that lacked its newest writes

`internal/observe/report` let a site be 15 minutes behind, so that a busy bucket raises no finding, and used the same count for its list of sites. The list now has only the sites with every write. The findings keep their patience.

Test: `TestABucketIsHeldOnlyAtTheSitesThatHaveAllItsWrites`.
