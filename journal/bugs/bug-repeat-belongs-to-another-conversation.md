# The repeat of a saved send was said to belong to another conversation

**Found by** an independent check by a model. It took a restore of the relay, and a folder from before that.

**Cause.** The copy had learnt the id from the successor before it had linked that to the old part.

**Fix.** For a saved send it is enough that its conversation claims to follow this one.

**Test.** `RepeatedRequestsTest.aCopyNeverSaysThatItsSendInTheSuccessorIsAnotherConversations`.
