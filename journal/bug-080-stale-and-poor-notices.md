# The page kept stale notices, and explained bad links poorly

**Found by** a review of the page by a model.

**How it showed.** "Cannot tell what was saved" stayed after *Send anew*. A cut-off link was called no invitation, and a link that was opened in a joined tab got no answer.

**Cause.** Only a handed-back message ended that notice. The authority judged the link as the text of an invitation, and a change of the address alone was ignored.

**Fix.** Dismissing the last such send ends the notice. The browser says that the link is cut off, or was not needed.

**Tests.** `FoundBySimulationTest`, and `InvitationLinkTest`.

**Cost.** None.
