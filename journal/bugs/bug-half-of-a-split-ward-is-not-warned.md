# Someone in only one half of a split ward was not warned

**Found by** the project's own tests, and kept as a known issue.

**How it showed.** A ward went on in two conversations, after a fork or [a restore](../split-by-a-restore.md). A porter who had been added to one saw an ordinary ward, and missed the orders in the other.

**Cause.** A device knew of a rival only by holding its founding, which the relay serves only to its members.

**Fix.** At level 3, the device of anyone who is in both says so in each (`Split`), and says when the rival has ended or has moved to a successor. `RivalWards` joins those words with what the device sees itself.

| Not chosen | Why |
|---|---|
| A message | A joiner at a checkpoint never reads it, and it can be erased. A change of members that changes nobody is in every device's roster |
| Asking the witness | It tells only the old part's members, and the porter never was one |
| Carrying the rival's founding as proof | Any member can found a real rival, so it would prove nothing more, and would show its members to outsiders |

Each word cites how much of the rival its sender had seen, and the furthest wins, so a device that is behind cannot start an endless exchange. It lapses when its sender leaves, since nobody might be left to take it back.

**Tests.** `OneSuccessorTest.someoneWhoIsInOnlyOneHalfIsWarnedToo`, which was expected to fail, and the two after it.
The seeded one found a fault of the first version: a newcomer to both halves, who knew neither founder, never looked at one when the other changed.

**Cost.** One entry in each half for each change.

**Left.** The split itself. Halves that share no member are not warned. A modified member can withdraw the warning from those who are in only one half.
