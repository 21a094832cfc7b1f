# Last night's displaced files raised a warning

`restore --delete` removes nothing from the top of a restore of `/`, and warns if something there is not in the snapshot. So a nightly mirror of a live host warned of an incomplete listing, because of the folder of displaced files that it had written itself the night before. That warning comes only once in a restore, so it also hid a true one. A model that wrote none of the code found it.

Such a folder is now spared in silence wherever it would not be deleted.

`TestAnotherSnapshotsDisplacedFilesAreNoReasonToWarn` covers it.
