# A new device listed conversations that its user had left

**Found by.** A model that tried the product as a new user would.

**How it showed.** They appeared with no title, and nothing in them could be read.

**Cause.** The relay lists former memberships, so that a device learns of its removal. A former member is given no keys.

**Fix.** The lists leave out a conversation that the user is not in and that the device has no key to, unless it has an alarm. Its id still opens it.

**Test.** `OutboxIT.aNewDeviceNeitherListsWhatItsUserLeftNorDatesWhatItCannotRead`, and `ConversationRoutesTest.aNewDeviceHasNoLineForAWardThatItsUserHasLeft`.

**Cost.** None.
