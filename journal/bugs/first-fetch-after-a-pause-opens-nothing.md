# A transfer that began between two ticks opened no compressed files

**Found by** a run of the tests, where `TestACompressedFileTravelsAsTheChangeInItsContent` failed. Alone it failed 5 of 25 runs on the last release's code.

**Showed as** a changed gzip file that crossed the link whole, at over twenty times the bytes.

**Cause.** The director raises the effort when it sees work after a pause, and looked only at its ticks and at offers. A fetch that came before the next tick went with the effort of an idle site.

**Fix.** A fetch notes the work before it takes the effort.

**Test.** The test above, unchanged. It then passed 75 runs of 75.

**Cost.** None.
