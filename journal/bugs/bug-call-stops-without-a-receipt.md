# A call was not repeated if its sender went offline before the receipt

**Found by.** A review of the limits by a model.

**How it showed.** Its readers got one push and no page, until the sender came back. It was a listed limit.

**Cause.** The authority knew the message only by its send, and answers named its hash, so it could not have heard them.

**Fix.** A message holds the id of its send, so an answer names both. From level 3 the call goes on under that name. Whoever looks and finds no such message is told whom to phone, and is called no more.

**Cost.** People can be paged for a message that was never saved.

**Test.** `PagingTest.aSendWhoseSenderFallsSilentKeepsCallingThoseWhoHaveNotAnsweredUntilItIsSettled` and `WhoIsCalledTest.aCallThatGoesByItsSendEndsAtAnAnswerOrAtALookIfItNeverLanded`.
