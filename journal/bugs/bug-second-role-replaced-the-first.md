# A second role replaced the first

**Found by** an independent check by a model. Listing "Trực Mặt" renamed "Trực Mắt", and gave its calls to other people.

**Cause.** A role's id leaves accents out, and so selected the other.

**Fix.** A near match refuses: in an order, within a file, and when someone writes to a role. The cost is that a role's accents cannot be respelled.

**Test.** `AuthorityCommandsTest`.
