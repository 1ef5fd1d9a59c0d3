# Honest messages were disowned

Known bugs 2, 3, 49 and 118 have one cause.

**Found by** the simulation, and more widely by independent checks by models. When two colleagues replaced their phones, orders that both had answered said "do not act on it". So did a message
that nobody had been online to see. An heir or the records keeper could be shut out the same way. Meanwhile a thief's addition stood if only new devices saw it.

**Cause.** Only members' devices dated a revocation, by what they happened to have seen. We had called that inherent, since a lying server would vouch for the thief.
That was wrong: a server that must commit to a hash at the time of the revocation cannot later put anything under it.

**Fix.** `Datings`, at the witness, records the heads that it holds when it hears of a revocation, and asks the relay's nodes for theirs (`LastHeadsTeller`). The nodes are needed because
a phone can be lost within the round in which it would have reported. `RevocationDating` asks before a device shows, sends or grants anything, and its claim on the chain carries the answer to audits.
A device whose doubt was posted while the witness was down withdraws it.

**Wrong guess.** That a new device need ask only while the revocation is unrecorded. The first test showed the intruder's own device recording it, which by the rules doubts nothing.
So a device also asks when no earlier member has vouched for a revoked device's changes of members.

The first form also asked only about the first 16 devices until they were dated, so with more of them and no witness a ward would have stood still. Reading it again showed that.

At first every node answered the witness. The simulation then showed a relay that was cut off from the authority vouching for a thief's message to a witness that asked late. Only a node that knows of the revocation answers now.

**A second round.** An independent check by a model revoked a phone while the relay was down, and no node answered in the 8 s. Waiting for the first node's word would have let a lying relay put a revocation off
by playing dead. Reporting on the receipt would race with the phone's end. So a device pledges each head that it signs to the witness as the append leaves (`Pledges`).
A witness that lost its disk lost its datings. It now signs them and leaves them with the nodes (`DatingCopies`), which can withhold one but not move it. They were also not synced, so a power cut had a revocation dated again, later. At first a pledge still counted in the 8 s after the revocation, and a dating that a crash had cut short was begun again. The simulation showed a thief's message standing, and both went.

**A third round.** A witness that was without its disk at the revocation still had nothing, and one that was only down found heads that already held a member's doubt. Asking the nodes later was rejected:
a lying relay could then have passed off a thief's orders after any loss of that disk. Only the authority is sure to be there at a revocation. So for 8 s it countersigns the heads that nodes bring it (`Countersigner`, `CountersignedHeads`).
The nodes keep them with the witness's copies. `UnwitnessedLastEntriesTest` failed before this, as an expected failure. Its case of a recorded doubt, and `ReplacedWitnessTest` on real processes, were written with the fix.
At first a node dialled the authority's addresses in order, so after a takeover a silent first one used up the 8 s. An independent check by a model found that. It now asks the one that it follows (`DirectoryTest`, seen to fail first).

**Test.** `RevocationDatingTest`, `UnwitnessedLastEntriesTest` and `TurnoverTest`.

**Cost.** New fields between devices, witnesses and nodes, and a second connection from each node to each witness. The witness stores a few heads for each revocation and conversation.
A device that meets such entries waits for one answer, or up to 5 s for a silent witness. A lying relay can put a revocation off by 8 s, and by the length of a witness's outage, up to an hour.
Each signing of a run sends the witness a small frame, at most four a second after a burst of eight, and the witness keeps one record for each device and conversation in which it writes.
At a revocation each node makes up to three requests to the authority, and keeps up to two more files for each 64 conversations of the device.

**Left.** Without any record the old rule applies: for revocations from before this release, and where the witness missed a revocation and no node reached the authority within 8 s of it.
Nobody trusted then saw when the last entries were made, so they are doubted, and readers are told to have their author confirm them (`UnwitnessedLastEntriesTest`). `TurnoverTest` once met the same in a power cut of every server, which took the witness's unsynced heads and kept the nodes down at the revocation.

**A fourth round, at level 3.** A lying relay can choose to miss the 8 s, and a device that was new to the ward then gave keys to whomever the thief added. Withholding keys wherever there is no dating was rejected:
nobody dates a ward that the device's user had left, so a former admin's new phone would cut off all whom she added. The witness must tell "needed no date" from "was missed". Its copies now name the partitions that it owned,
and it leaves one even for a user with no ward. It says *missed* of a revocation since level 3, and since its own first certificate, that no copy covers (`OwedDatings`). The device then goes on withholding keys, as it does while the witness is down,
until someone who was there before the addition vouches for it (`UnvouchedSeats`). It never doubts its own user's admission, or a founder's additions could be vouched for by nobody.
`aNewDeviceDoubtsItThoughTheWitnessHadNoDiskAtTheRevocation` failed before. The first try failed too, since merging two owners' answers dropped the new field.

It costs up to 32 bytes in each copy. After such a miss, honest newcomers since whose addition no earlier member has written get no key from a new device until an admin seats them again, and that device asks the witness every 15 s.
Left: a colleague whom the thief adds along with his accomplice cannot tell that from the way in which every ward is filled (`norDoesSomeoneWhomTheThiefAddedToo`, expected to fail). Nor can a witness that is new since the revocation say that it was missed.

**No rule can clear the honest message.** In one history a phone writes while the witnesses are down, nobody reads it, and the nodes are down at the revocation. In another a lying relay plays dead at the revocation, and the thief then writes the same bytes.
The authority, the witnesses and the members see the same in both. Believing a node's late word, or keeping the dating open for it, would pass the thief's order too. `RevocationDatingTest.itStandsIfBothWereDown` is expected to fail.
A pledge to the authority, while no witness answers, would tell the two apart whenever it arrived. But a receipt cannot wait for it, since chat goes on without the authority, so the same two histories return with one more cut link.
It would also put every device's pledges on the authority's replicated disks during a witness's outage. It was not built.
