# Nobody was told that an alert's taker had gone

**Found by** a model that tried alerts from the manual. The taker was suspended, and the sender still saw only that she had it.

**Cause.** The sender's device stopped following an alert once it was taken.

**Fix.** It lists the takers of the last 12 hours, and asks the directory about them once a minute and at each start (`AlertTakers`). It gives a notice for one who is suspended, has left the hospital or the ward, or has no device.

| Not chosen | Why |
|---|---|
| Call the ward again | Nothing shows whether the taker had dealt with it. Everyone who is taken off a ward at the end of a shift would raise that shift's critical results again |
| Let the sender give it back | That must name the taker, or it could undo a later take by someone else, and so it needs a new form of remark. A new alert does the same |
| Keep following the alert itself | Taken alerts would push open ones off a list of 1,000, and each review would read the ward since each of them |

**Limits.** No push wakes the sender for it. A laboratory's listener only prints the notice.

**Test.** `GoneTakerTest`. Its four cases that expect a notice failed without the fix.
