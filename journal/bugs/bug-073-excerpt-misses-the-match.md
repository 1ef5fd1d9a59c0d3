# A search excerpt of Chinese missed its match, and a locked ward counted as searched

**Found by** a review of the page by a model, and an independent check by a model.

**Cause.** A match was a whole run between spaces, which in Chinese is the whole note. And entries that waited for their key were not counted as unsearched.

**Fix.** Within a run of over 24 characters, the match is the characters themselves. Those entries are counted.

**Tests.** `SearchRoutesTest`.

**Cost.** None.
