# A download from the console broke off if its snapshot was freed meanwhile

**Found by:** Reading the code.

**Showed as:** A download of 128 MiB ended early after `forget` and `gc`, at a site with no trash period.

**Cause:** A restore pins its snapshot, and a download did not.

**Fix:** The node holds a pin for as long as it sends the file. A test restore takes none either, but gives no verdict on a snapshot that has expired.

**Test:** `TestADownloadOutlastsTheExpiryOfItsSnapshot`.

**Cost:** Two entries in the site's log for each download, and one every five seconds while it runs. Collection waits for it as for a restore.
