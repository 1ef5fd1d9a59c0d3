# What a member with a modified device can do

**Found by** its authors, who listed these as limits. `ModifiedMemberTest` has a test for each.

**Fixed: a replaced keeper was given the history.** The chain's rules cannot tell that a policy has been replaced, so any member can apply an old one. Honest devices sealed nothing for that keeper, but still granted her old keys.
They now give no key to a keeper whose policy they know to be replaced. It costs nothing.

**Fixed: the thief's accomplice vouched for herself** on a new device. See [that entry](bug-049-late-addition-seen-by-new-devices.md).

**Not fixed: vouching for a thief.** She says that she saw the entry before the revocation, and the witness's record lacks it. An honest member says the same when the record is incomplete, as after a witness's outage with a node that lags.
Letting the record overrule members would let a witness alone mark orders that all had read and answered as disowned. Asking for a second member's doubt does not help, since those who were away doubt whatever the witness tells them to.
So one lying party decides either way, and we kept the rule under which no server can take back what members saw.

**Not fixed: choosing among three heirs.** Honest devices pass over an heir who has no device, which is true at one moment and which nothing on the chain proves. Allowing only the first would leave a ward stuck behind someone who never enrolled.
A fix needs the authority to sign that a person has no device, with a date.
That alone is not enough. Honest devices also pass over someone whom a thief seated, or whose removal a restore lost, and the chain's rules know neither. With such a person first in line, a strict rule would leave the ward to them or to nobody.
The rules also read no feature level, so each chain would have to record from where the old form is refused. It was not built.

**Not fixed: a false hold after a restore.** Any member may repeat a hold in a successor, because the keeper's device may be away. Demanding the keeper's signed entry would refuse true holds that have none: that of a ward which was founded under a hold,
or one that a joiner knows only from a checkpoint. Held records could then be erased, whereas a false hold only delays erasure until the keeper lifts it. And she could still repeat a hold that had been lifted. It was weighed on paper only.
