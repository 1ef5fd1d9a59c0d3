# Nobody was told that a role's holder was off duty

**Found by.** An independent check by a model, on real processes.

**How it showed.** An ordinary message to the role alerted nobody, and its writer saw only "Held by Dora".

**Cause.** The page asked only about the partner of a chat, and those who were mentioned.

**Fix.** It asks about every holder and backup that it shows, and the author of what is being answered. `send` says it too. The dialog for going off duty names the roles that are still held.

**Test.** `AlertsTest.aReplyToSomeoneWhoIsOffDutySaysSo`.
