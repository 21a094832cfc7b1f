# The sign-in page said "admin admin"

**Found by** a model that wrote none of the code.

**Showed as** that text.

**Cause.** The page wrote the role and the name, and went round the header's rule for them.

**Fix.** Both use one template.

**Test.** `TestTheConsoleExplainsItself`.

**Cost.** None.
