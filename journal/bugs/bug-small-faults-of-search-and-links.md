# Small faults of search, links and details

**Found by** an independent check by a model, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Open results missed a later "STOP vancomycin" | The page searched once | It searches each conversation's new entries as they come | `QuotingTest` |
| "9434765919" did not find "943 476 5919" | Words were matched as typed | A patient's number is also matched without spaces and hyphens | `SearchRoutesTest` |
| A link took in the Chinese dose after it | It ended only after a file's ending | It ends where such a script follows a Latin word or a digit | `TextTest` |
| *Details* left out someone who was removed without acknowledging | It had no list for them | It has one | `QuotingTest` |
| *Mute* showed only an address while the authority was down | The connection's own words were passed on | They say which server it is | `ConversationRoutesTest` |
| Escape discarded a half-written notice | The dialog held the text | The page does | `PagerScreensTest` |
