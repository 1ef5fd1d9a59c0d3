# An old QuickTime film kept its position

**Found by** an independent check by a model. It did not begin with `ftyp`.

**Cause.** A film was known only by that box.

**Fix.** Any usual first box counts, if its length fits and the file has tracks.

**Test.** `PhotosTest`.
