# In a fleet's first night, hosts started in bunches

**Found by** a model that wrote none of the code.

**Showed as** 204 of 500 hosts starting within 15 s, ten minutes into the window.

**Cause.** The site ranks the hosts anew every ten minutes, and each that is saved moves to the end. So all that wait move up, to turns that have passed.

**Fix.** An agent keeps its place from the window's opening until it has run. Keeping the order at the site would not do, since each node makes its own, and hosts' windows open in different zones.

**Test.** `TestAHostKeepsItsTurnWhileItsWindowIsOpen`.
