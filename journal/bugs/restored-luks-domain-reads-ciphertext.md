# A domain with a LUKS disk, brought back as the manual said, read its ciphertext

**Found by** a model that wrote none of the code.

**Showed as** a guest whose disk was the LUKS container.

**Cause.** The saved definition describes the saved bytes, which are in the clear. The manual said to restore each disk in the format that it had, and then to use that definition.

**Fix.** The instructions were wrong, and the definition stays as it is. The manual now gives both ways, and the refusal of a LUKS target says that the machine must keep its own definition.
A definition that kept `<encryption>` would start from no disk that `image restore` can make by itself. Nothing stops an operator who mixes the two ways all the same.

**Test.** `TestBackups/a_guest_that_writes_a_header`, for the advice. `test/known/clients/restored-luks-domain-reads-ciphertext.sh` shows what stays open.

**Cost.** None.
