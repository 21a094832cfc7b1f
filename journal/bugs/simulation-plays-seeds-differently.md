# The simulation played some seeds differently from run to run

**Found by** running seeds 1 to 48 twice. Three had different histories.

**Cause.** There were three.

- The drill made its seed disks and archives beside the hosts' folders. That gave a folder above the sources the kernel's time, which reached snapshots and their sizes.
- The digest of a failed restore had the kernel's time in it.
- The order of a `sync.Map`, and of a map with keys of type `any`, followed the addresses of its keys. Only maps with pointers as their key type had been patched.

**Fix.** The first two are kept from the real clock, after which two seeds still differed. The runtime's patches now cover those maps too, and all 48 were then the same in two runs. Which map had mattered was not traced.

**Test.** None of its own.

**Cost.** None.
