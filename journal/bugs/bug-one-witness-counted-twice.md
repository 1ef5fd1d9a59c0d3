# One witness counted as two

**Found by** letting a dead witness's address lead to a live one, as a stale host name does. No node missed it, and with a second witness dead, 4 of 11 runs gave a receipt that one witness of three stood behind.

**Cause.** Panels and quorums go by address, and a node checked only that whoever answered was a witness.

**Fix.** `WitnessNames` ties each address to one certified name before its link counts: the listed name, or in a list without names, any that no other address has. What another node has lodged counts only at an address that this node has checked.

**Not chosen.** Panels by name would need a new entry in every shard's log, and lists without names would still need this rule.

**Left.** In a list without names, two nodes that resolve one address differently cannot tell. Names close that.
