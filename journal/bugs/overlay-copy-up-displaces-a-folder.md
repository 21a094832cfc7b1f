# One write in a container displaced a whole folder

The first write below a folder of an image makes an overlay copy that folder, and each above it, which gives them new birth times. The second look took them for other folders. It read the topmost again whole, and kept the earlier reading as displaced, so a restore wrote all of it twice. A model that wrote none of the code found it with one new file on an overlay whose lower layer was not empty.

The inode alone can't decide, since a folder that is deleted and made anew may get the same one. But an overlay shows one link for a folder that it has merged, and two or more for a new one. So a folder with its old inode and one link is still the same.

`TestOnAnOverlayOnlyAFolderThatWasReplacedIsDisplaced` covers it.
