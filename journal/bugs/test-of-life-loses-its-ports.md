# `TestLife` failed on a taken port

**Found by** reruns of the test side by side, of which two in 16 failed.

**Cause.** Its nodes listened on 127.0.0.1. While one was down, any outgoing connection on the machine could take its port.

**Fix.** They get a loopback address of their own, as the nodes of all other tests do. Outgoing connections come from 127.0.0.1.

**Test.** None of its own.

**Cost.** None.
