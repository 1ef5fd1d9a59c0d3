# One message paged a person twice

**Found by.** A review by a model.

**How it showed.** A sender went offline before the receipt, and her readers were paged. When her device returned they were paged again, under another id.

**Cause.** The authority knew the call first by its send and then by its hash, and could not tell that they were one.

**Fix.** A statement names both. The message takes over the pages of its send.

**Test.** `WhoIsCalledTest.someoneWhoWasPagedForASendIsNotPagedAgainForItsMessage`.
