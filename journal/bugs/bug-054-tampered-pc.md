# A tampered shared PC reads on, and writes as its user

**Found by** its authors, who listed it as a limit. **Not fixed.** `TamperedPcTest` shows both, and is expected to fail.

**Reading.** A sign-in must open the user's history with every colleague offline, from a phrase or a passkey that is given to that PC. So the PC has all that it takes to open a wrap to the spare key, and senders cannot tell
which holder of a key will read. Changing the key after each sign-in would need a secret that the PC never saw, which only the user's phone has. [The designs](../spare-keys.md#what-is-not-met) that use it are a new way of signing in.

**Writing.** An honest relay refuses an ended sign-in. A reader who was offline cannot tell a lying relay's late entry from one that was made in time, since no clock dates an entry.
The witness could date the end of a sign-in as it dates a revocation, but it is never told of one, and a cut-off names a device's last seq, which all sign-ins of a spare key share. That is a new kind of record in the
directory and on the chain, for every sign-in of every shift. It was not built.

Revoking the spare key ends both.

**Three cheaper ways to date an entry, weighed on paper.** Its own date is the PC's word, so it would claim one within the sign-in. A colleague's earlier message with a later date would disown an honest order whenever that colleague's clock is fast.
Pledges reach the witness only while a sign-in lasts, but no receipt waits for one and they are not synced, so one cut link or power cut would disown honest orders.
Dating each end as a revocation is dated remains possible. What is rare for a lost phone would then follow every shift: readers wait for the witness, and while it is out of reach they are told not to act on what they had missed.
