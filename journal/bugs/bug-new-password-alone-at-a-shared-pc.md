# A password alone signed in at a shared PC

**Found by.** A model that compared the manual's pages with each other.

**How it showed.** One page said that whoever has a password cannot sign in at a shared PC without a spare key. But the entrance made a new passkey for anyone who had signed in at the provider.

**Cause.** The authority did not check that the user had none.

**Fix.** It now does. An operator's invitation still makes another, and so does the user's own device.

**Test.** `WhoGetsInTest.aPasswordAloneMakesASpareKeyOnlyForSomeoneWhoHasNone`.

**Cost.** Someone who has left their passkey at home needs their phrase, or an invitation.

**Left.** A user with no spare key has only the password to show. The same password enrols a device, so the provider should ask for a second factor.
