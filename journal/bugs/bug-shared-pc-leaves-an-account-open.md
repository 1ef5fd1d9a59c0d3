# A shared PC left a hospital account open, with no warning

**Found by** an independent check by a model, in Chromium.

**How it showed.** The tab was closed just after *Sign out*, or Chainmail refused someone whom the provider had let in.

**Cause.** The owed sign-out was noted only in the tab, and a session only once Chainmail had accepted it.

**Fix.** Both are noted in the browser's lasting storage at once, so the PC warns and the next sign-in ends the session.

**Also found.** What an old spare key had opened was forgotten during the trip to the provider, though the screen had promised it back.
Keeping it would mean storing it where a colleague could open it, so the screen after the trip asks for the old key again.

**Test.** `SignInScreensTest`.
