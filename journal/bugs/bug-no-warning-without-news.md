# No warning of an old list, if the connection brought no news

**How it showed.** `PassingTimeTest` failed in 5 of 158 runs on a full machine: after the clock had run on, the device did not call its revocation list old.

**Cause.** `RevocationWatch` warns only once a new connection has had its chance to bring a newer list, and it noticed that only when it learned something. If a witness had been first with the same list, the relay's answer taught it nothing. Sends were still held rightly.

**Fix.** The answer itself ends the wait. Those assertions then failed in none of 566 runs. `OldListTest` forces the order.

Two of those runs failed otherwise, as if a command had joined a step that began before the test moved the clock. The test now lets that step end.
