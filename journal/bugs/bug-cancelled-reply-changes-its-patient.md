# Cancelling a reply moved its words to another patient

**Found by** an independent check by a model, in Chromium. In Jane's conversation, "Give 6 units" was typed in reply to a question about Peter. After Escape it went as Jane's.

**Cause.** The words had their patient only through the quotation.

**Fix.** They keep that patient, with the caution and the button that a change of tag brings. Making it the author's own choice was rejected: a reply to someone else's message would then have stayed Peter's.

**Test.** `AsShownTest.aReplyThatIsCancelledKeepsThePatientOfItsWords`, which failed first.
