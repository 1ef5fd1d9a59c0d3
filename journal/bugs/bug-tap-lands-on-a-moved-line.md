# A tap opened the ward that a banner had pushed under it

**Found by** an independent check by a model, as a lead.

**How it showed.** An urgent banner moves the list down. A finger that was on its way to one ward opened the one above.

**Cause.** The page held back a button that slid under the pointer. A finger has no pointer until it lands.

**Fix.** On a touch screen the page notes where its buttons were at each draw. A tap does nothing if its button slid to that spot, or appeared where another slid away, in the last half second.

**Cost.** Two passes over the buttons in each draw on a touch screen, which were not timed. A tap that was meant may have to be repeated.

**Test.** `TouchTest`. It makes the tap's events in the page, so no real finger has tried this.
