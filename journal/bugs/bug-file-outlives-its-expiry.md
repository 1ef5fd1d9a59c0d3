# A message with a file outlives its expiry

**Found by** an independent check by a model. With the nodes paused for 22 s, a `send --file --expiry 5` was saved, unmarked and dated at the end of the outage. So was a text behind such a message in a `pipe`.

**Cause.** The expiry and the date begin when a send is queued, which is after its upload. `pipe` carries out one request at a time.

The page dated such a message truly, but also gave it its whole expiry after the upload.

**Fix.** `SendOptions.withAge` moves both the date and the expiry back. `send`, `pipe`, the page and a call that waits for its role's conversation all use it.
`pipe` reads its input on another thread, and notes when each line came. A Java program uploads and sends in two calls, so it gives the age itself.

**Cost.** A file that takes longer to upload than its message's expiry is refused. The page then sends it again with one tap and no second upload, and a command needs a longer `--expiry`.
The refusal comes only when the upload ends.

**Left.** `pipe` cannot know the age of a line that it has not read, which happens when 1,024 wait. `send -` starts a line's expiry when there is room for it among the 1,024 in flight.

**Tests.** `PipeIT`, `UploadsTest`.
