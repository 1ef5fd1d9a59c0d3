# Changing an operator's scopes retired her spare key

**Found by** an independent check by a model. Her phone also told of a strange device.

**Cause.** Any revoked certificate of her name counted as a device's.

**Fix.** The authority looks at its kind. A device cannot, since a revocation holds only an id, so the list gains an item that says it was no device. Earlier releases pass that item over, so it needs no feature level.

**Test.** `ScopesTest` has the authority's part.
