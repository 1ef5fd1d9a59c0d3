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
