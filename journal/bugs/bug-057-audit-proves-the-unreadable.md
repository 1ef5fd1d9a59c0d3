# An audit can prove a text that members could not read

**Found by** its authors, who listed it as a limit. **Not fixed.** `ModifiedMemberTest.anAuditProvesNoTextThatMembersWereShownAsUnreadable` shows it, and is expected to fail.

A modified device seals a message under a key that it did not derive from the epoch's. Members are shown it as unreadable, with its author's name. She later exports it with that key, and `audit` proves that she wrote that text, which is true.

To prove also that members could read it, the auditor must check that the message's key is the HMAC of the epoch's key. With that key she could read every other message of the epoch, and an export promises to disclose one and no other.
Without it the check takes a zero-knowledge proof or a verifiable random function, for which there is no well-kept library that also runs in a browser, and bodies that are already stored would stay as they are.
An honest member's export never discloses such a message, so a second export settles a dispute.
