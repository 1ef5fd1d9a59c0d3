# The page kept stale notices, and explained bad links poorly

**Found by** a review of the page by a model.

**How it showed.** "Held by" was stale for 24 s after a handover. "Cannot tell what was saved" stayed after *Send anew*. A cut-off link was called no invitation, and a link that was opened in a joined tab got no answer.

**Cause.** A caller asked who held a role only every 30 s. Only a handed-back message ended that notice. The authority judged the link as the text of an invitation, and a change of the address alone was ignored.

**Fix.** It now asks after 4 s, so at each of the page's polls. Dismissing the last such send ends the notice. The browser says that the link is cut off, or was not needed.

**Tests.** `HeldByTest`, `FoundBySimulationTest`, and `InvitationLinkTest`.

**Cost.** A lookup every 5 s for each page that shows a role.
