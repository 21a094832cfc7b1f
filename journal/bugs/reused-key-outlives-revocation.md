# An administrator kept access after being revoked, by issuing a credential for a known key

**Found by** a model that wrote none of the code, testing access.

**Showed as** a valid administrator after `revoke admin ada --enrolled`, listed as issued by somebody else.

**Cause.** A key keeps its first issuer, and nothing refused a known key under another role or name.

**Fix.** Such a request is refused. A site that has yet to hear of the key cannot know, and two sites that are apart may still record different issuers.

**Test.** `TestAKeyServesOneCredential`.

**Cost.** None.
