# Search hits and begun replies went on showing a withdrawn dose

**Found by** a review of the page by a model. An independent check by a model found that a cancelled dose was never marked there.

**Cause.** A hit, and a draft's quotation, were copies that nothing refreshed. An excerpt had no field for a cancellation.

**Fix.** `quotes.js` asks the device for a quotation's marks whenever its conversation changes, in any part. Excerpts say if their message was
cancelled, had expired or may have been corrected. Rows are read again after a handover, whose new holder had no Acknowledge button.

**Tests.** `OrdersTest.aHitAndABegunReplyAreMarkedOnceTheirDoseIsCorrected` and `aCancelledDoseIsMarkedInTheListAndInSearch`.

**Cost.** One call to the device for each hit on screen, at each change of its conversation.
