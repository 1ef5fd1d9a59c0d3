# A message with a file outlives its expiry

**Found by** an independent check by a model. With the nodes paused for 22 s, a `send --file --expiry 5` was saved, unmarked and dated at the end of the outage. So was a text behind such a message in a `pipe`.

**Cause.** The expiry and the date begin when a send is queued, which is after its upload. `pipe` carries out one request at a time.

**Not fixed, and not attempted.** Note the time at which a request is read, and backdate the send by its wait, as the page's `Uploads` does. There is no test yet.
