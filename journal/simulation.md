# A simulation that replays from a seed

## The problem

`chaos` runs real processes, so a run takes a minute of two cores and a failure seldom comes back. About 470 such runs
had been made in all. The faults that users then met, such as a starved sender and a listener that skipped 3,000
messages, needed a long history, a distant link or a revocation together with a crash, and no run drew those.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How gateways and witnesses get time and sockets | New interfaces of our own; or Netty's `EventLoop`, `Ticker` and `Channel`, implemented by the simulation | Netty's. The product changed in a few lines, gained no call on the way of a message, and runs its real back-pressure code |
| Storage | RocksDB on a memory disk; or maps behind a `Database` interface | Maps. A crash must take back some unsynced writes and not others, and RocksDB has threads of its own. We did not time RocksDB here |
| Consensus | JRaft; a second Raft; or one shared log, with replicas that learn of it by messages | The shared log. It is safe by construction, so every failure is the product's. It still gives deposed leaders, commits that nobody heard of, and snapshots |
| Cryptography | Fakes; or the real thing | Real, with each signature checked once a run. A seed takes about 0.5 s. HPKE draws its own ephemeral key, so the digest covers sizes and times in place of bytes |
| A fork | The scripted lying relay; or a second real node with a copy of the logs | The copy. It took about 50 lines, and is honest in everything else |
| The mixture | Every kind of fault in every run; or a random third | A third, so that some runs are all crashes and some all churn |

## What it found

The first version, with only the rules and deeds of `chaos` plus lies and revocations, passed 999 seeds of 1,000. That said more about it than about
the product. Every fault below came after adding a deed or a stricter rule.

| Fault | How often | Fix |
|---|---|---|
| A message erased before its sender had the receipt was sent again, or called refused. Its id was in the body | Several seeds in 600 | The outbox keeps each body's hash |
| A replacement phone showed the lost one's last honest message as disowned, until somebody next wrote | 3 in 1,000 | A newcomer posts its doubt, and the others vouch |
| The same on any device that got the message just ahead of the revocation list | 2 in 2,000 | The list's arrival reviews those conversations |
| A distant device with two runs under way chased its own offers for seconds. It had timed an answer to an earlier run, and claimed 39 ms for 390 | 1 in 5,000 | An answer to an overtaken offer is dropped, and only a first run is timed |
| Someone added again by a device just as it was revoked stayed unconfirmed on their own device, and could never send | 2 in 100,000 | A device drops its own doubt once that is on the chain |
| A new device of a long conversation's only member was never confirmed | About 7 in 100,000 | The witness keeps a signature from each of two devices there |

`FoundBySimulationTest` and `ContentionTest` keep these, and each of those tests fails without its fix.

One finding became a stated limit: a joiner cannot mark a message for crossing entries that it has not fetched. Another was that a restored copy
[cannot recognise an erased message](unknown-outcomes.md). A third was known: a large run from a
distant device waits for a lull, so distant devices send 2 KB at most here.

## 100,000 seeds

Seeds 100,000 to 200,799 ran on the code of `d7aaa5af`, just before it was rebased. All but 902 of them ran on 24 virtual machines of 8 cores, in 4.5 minutes. A hundred
were repeated on another machine, and gave the same digests. 103 failed. We sorted them by message, and traced one to three of each kind:

| Seeds | Cause |
|---|---|
| About 10 | The last two faults above |
| About 60 | The run was judged while a key or a claim was still on its way |
| 25 | Devices drop a leaver after a random wait, which outlasted the test of idleness |
| The rest | Other mistakes of the simulation: a slow link's backlog outlived the link, a restore in mid-comparison, and rules that asked for more than is promised. A liar can refuse history or name a shard that does not exist; a branch that only former members hold is posted by nobody; whoever is added again reads history; a joiner waits for the witness's round |

None lost, repeated or reordered a message. The simulation and its rules were then corrected, which redraws every seed.

At `86957144`, 23,151 further seeds ran on one 32-core machine: 3,151 from 300,000, and 4,000 from each of 310,000 to 350,000 in steps of 10,000.
One failed. In seed 322135 a distant device's addition took 7.8 s against the bound of 5. Leavers and
revocations kept coming, and it posted each of those first, with pauses of 1.5 to 2.7 s between them: its random wait grew with its own round trip, and no longer does. The full 100,000 have not been run again.

## Excuses that were too broad

A second reading of the judge found three, and the liar spared welcomes.

| Excuse | Now |
|---|---|
| A revoked device might hold a key if its user was added later | Only if the key was first sent after the message, by a device that did not know of the revocation |
| A device that was lied to might miss any announcement | Only where it joined at a checkpoint |
| Any restored device might call an erased send `SUPERSEDED` | None may. It may give up without an outcome if the copy held the send |

Of the first 600 seeds one failed, and the rule was at fault. A device that is restored, queues a send and is restarted before it has
caught up cannot tell that send from one that the copy held. The rule now allows that.

Of the next 6,000 two failed, both through the simulation. It expected an alarm for an altered second copy of a delivery that the
device had just verified, and it once wrote no message at all. After that 9,168 fresh seeds all passed: 5,076 from 600,000 on the
code of `b68576ad` just before it was rebased, 3,052 from 700,000 at `61be7007`, and 1,040 from 800,000 at `51f762ab`.

No seed draws a rollback that leaves no mark.

## Faults put back

Each is one line changed, and then `./chainmail sim --runs 200`, on the commit that added this page.

| Fault | Change | Seeds that fail | As |
|---|---|---|---|
| A joiner's listener misses all before the checkpoint | `Announcer` makes no backlog | 3 | `SETTLES` |
| Without a witness a revocation stays hidden | `Gateway` does not push the list's head | 6 | `CONFIDENTIAL` |
| A revoked device's order is shown unmarked | `Cutoffs.disowns` gives false | 7 | `CUT_OFF` |
| A distant device starves in a busy ward | `SlowTurns` rests 150 times a turn's length | 2 | `SETTLES` |
| A joiner marks a whole feed as crossed | `Crossings` takes unknown for crossed | 0, and 5 of 800 | `CROSSED` |
| An erased send is not recognised | `SendOutcomes` ignores the bodies' hashes | 3 | `EXACTLY_ONCE` |

The third passed 900 seeds at first: in a busy ward somebody records a revocation before the thief can write. Some runs now
begin with a theft. Two other changes passed 200 seeds of a slightly earlier version. One left a joiner's comparison unresolved, which needs the relay to be
away at that moment. The other had a new leader skip its replay, which later pushes and the witness probably cover for.

## Wrong guesses

- We expected the servers' hash sets to break the digest. They were ordered in advance, and the one stray draw was the
  random wait in a refusal, which devices add to anyway.
- A distant device that starved for 16 s looked like a fault in its turns. It was sending a large message through our own 64 KiB window.

## Restores, roles and dishonest members

The worst faults of 0.2.0 passed over 100,000 seeds, because no seed made the moves that led to them. None restored the relay, named a role, an heir or a
keeper, used a spare key, or had a member lie about a race. So `5f6796a4` and `4e83d3c3` added those draws, and three rules:
all devices end with the same messages and marks, every chain passes a fresh verifier, and removals and holds outlast a restore.

| Question | Options | Chosen, and why |
|---|---|---|
| Who judges a committed entry | The devices' alarms; or a fresh verifier from entry 0 | The verifier. A device may have joined at a checkpoint, and the relay's own state is what is in doubt |
| How the relay is restored | Through the archive's files; or by cutting the shared log back to a noted length | The log. The files have tests of their own, and the faults were all in what devices do next |
| When the disaster strikes | At a random moment; or just after one device alone has the last entries | Both. At a random moment nearly every entry is handed back before anyone founds a successor |
| What counts as a leak in a successor | Messages that landed; or all that left a device | All that left. A relay that refuses a message has still seen it |

### The faults of 0.2.0, put back

The draws for the first fault ran on the unfixed code, and found it at once, together with an index that was used twice. Once the fixes had landed, each was taken out again by
the change below. Of seeds 1 to 200 at `997b87dd`, those ran that draw the theme in question and no long backlog. Any later change of timing redraws them.

| Fault | Change | Seeds that fail | As |
|---|---|---|---|
| The relay commits entries that it did not judge | `Plan` keeps its first verdict for the answer to an offer, and `JudgedRun` checks nothing | 13 of 44: 8, 31, 43, 53, 62, 70, 77, 82, 100, 101, 113, 146, 161 | `VALID`, `NO_FALSE_ALARM`, `SAVED_STAYS` |
| A send lands in both parts of a ward | `SendOutcomes` moves those that have left | 12 of 41: 30, 34, 38, 44, 48, 52, 55, 64, 66, 126, 137, 166 | `EXACTLY_ONCE` |
| A send that moves loses its mark | `inSuccessor(false)` | 16 of 41: 30, 37, 38, 44, 51, 52, 55, 66, 78, 85, 100, 111, 118, 126, 131, 193 | `CROSSED` |
| A legal hold ends with a restore | `Losses` ignores `hasLostHold` | 1 of 41: 85 | `CARRIES_OVER` |
| Only the founder applies the witness's removals | `OldChain.witnessed` is empty on other devices | **0 of 127**, and [later](#a-second-reading) 5 of 217 | `CONFIDENTIAL` |
| A removed admin takes the successor over | `LostRights` replays nothing | 3 of the adversary's 40: 13, 16, 19 | A leak |
| A revoked phone seats a role | `Cutoffs` upholds every role | 3 of 30: 32, 84, 87. The adversary's 6, 22, 40 | `CONFIDENTIAL` |
| A revoked phone makes an heir | `Cutoffs` never doubts heirs | 3 of 30: 68, 115, 116 | `CONFIDENTIAL` |

The fifth was a gap. The removal must be lost, be known to a witness that stays up, and stay with an absent device for longer than the 15 s that a founder waits.
Then another device must seal before the founder has repeated it. `6a130b29` makes one restore in three outlast that wait. With it the lost hold fails 3 seeds of 41.
A grosser change, by which no device applies the witness's removals, is found by one of 100 restore seeds (227, just before that commit).
`SuccessorIntrusionTest` also fails with the change.

### What the new draws found



| Fault | Fix |
|---|---|
| After a restore, a device with its store in memory, as in a browser, went in circles for ever. 68 of 71 restore seeds failed | Forgetting a send takes it off the queue |
| Sends that moved to a successor were ordered by the wall clock, which can go back | Those that were held back are noted as such |
| A device handed entries back only once, and not at all for a second notice with the same time | It tries again, and tells notices apart |
| An entry that was lost for good kept newcomers from all keys, and was asked for every 5 s | A closed chain is not waited for |
| A keeper whom a doubted admin had seated never got a key | The policy vouches for that seat |
| A ward stopped for good when a lost removal waited for an admin who had left | An heir repeats it |
| After a crash that followed an entry that the device had made unasked, it refused its sends as `SUPERSEDED` | Such an entry is no sign of a second copy |
| A device refuted a true successor for good, if the keeper's rights had changed both before and after the backup | A guest is known by the entry that admitted them, and not by the last that names them |
| A ward stopped for good when a lost removal named someone who had since become its keeper, and its author was no longer an admin | Nobody waits for an admin to remove the keeper |


`FoundAfterRestoresTest` and `FoundBySimulationTest` keep most of these as stories. Our fix for the fourth caused a fault of its own, which 2 seeds in 1,500 found: a debt stood after it had been paid, and marked later sends as crossed.

Some findings became limits, and the rules excuse them. A closed chain takes no more claims, so devices may differ on its title, on who is unconfirmed and on what is disowned.
A key is lost if the restore took its wraps and its only holder is revoked. A guest cannot found a successor. A successor that is closed in its turn goes on listing someone whose removal came back late.

### Fresh seeds

Seeds 10,000 to 11,499 ran at about `5d9ba3da`, and 8 failed. Four showed faults of the product, and four showed mistakes in the rules. All were mended.

Seeds 20,000 to 20,999 ran on the code of `6a130b29`, and 3 failed. One showed the last fault above. The other two pass on that code with these fixes, and `FoundAfterRestoresTest` has a story for each that fails without them:

| Seed | Cause | Fix |
|---|---|---|
| 20135 | A device that lacks a lost entry asks the witness about it every 15 s. Each answer took up the successor as well, and a conversation that is taken up asks for the keys that it lacks. Its user had been removed there, so it went idle each time and forgot that it had asked | News of an old part leaves a successor at rest if the user is out of it, and goes on to the later ones |
| 20624 | A new device got a push before it had the chain, and kept it in memory through the restore. When the notice came, it had nothing to hand back. It then read the chain, took the push, and was the only holder of that entry | A device that takes such a push into a restored conversation offers the relay what it lacks |

We had first read 20624 as a hand-back that a lying relay answered and dropped. The frame that was answered `done` showed only a receipt, with no entry, and no lie was the cause.
We did not make every read that finds the relay behind start a hand-back: a hand-back ends with a read, so a relay that refused it would keep the device in a loop.

With only these two fixes on that code, 999 of the 1,000 seeds pass. The other is 20496, whose fix came in `a623e29f`.

Seed 656 still failed there. [A second reading](#a-second-reading) mended it.

### What no seed reaches

We ran 1,200 seeds under JaCoCo's agent, after the first new draws. They reached 4,132 of the 5,578 branches of `device`, and 1,444 of the 1,746 of `relay`.

| Package | Branches reached |
|---|---|
| `device.sending` | 918 of 1,103 |
| `device.keys` | 266 of 296 |
| `device.restoring` | 114 of 132 |
| `device.joining` | 90 of 166 |
| `device.wards` | 58 of 158 |
| `device.content` | 59 of 346 |
| `relay.shard` | 428 of 505 |
| `relay.contention` | 227 of 245 |
| `relay.store` | 366 of 471 |

We read the missed branches that seal, grant, commit or settle a send, and added draws that reach these: an unknown send that turns out saved, a lost removal's warrant, lost rights, files and their hand-back,
a user over budget, a cancelled founding, a strict send behind a cancelled one, a stale list of revocations, a successor founded by hand, and a bad signature at the leader.

These are still left to other tests: several processes on one store, a full outbox, a missing shard, queueing in `RunWindow`, stores of earlier releases, a transaction that misses its
compare-and-swap, discarded drafts, imports, `FOREIGN_BASE` and `TOO_MANY_MEMBERS`, a copy's erased send of unknown fate, and exports and searches. The stand-in for Raft also keeps every seed from the check
that a restarted shard makes with the witnesses.

### One liar, and two judges

The simulation had a liar of its own beside the scripted one. Every lie about a frame is now a `Lie` in `lab.liar` (`02fbeeb6`), and the simulation only decides when one is told.
The scripted relay stays, since the real relay's code cannot serve a forged chain.

We did not merge the benchmark's judge into the checker. It counts tens of millions of deliveries in arrays, across worker processes. The checker keeps every event in one process, since its rules look back and ahead.
We then measured the checker on made-up records of 1 and 4 million deliveries, to 25 devices each, with every string shared. It held 71 and 80 bytes for each delivery, and took 4.0 and 3.1 µs of processor time, on a busy machine.
The benchmark's arrays take 12 bytes. The peak of `shift-change` has 70 million deliveries, so the checker would need over 5 GB and about four minutes. That alone would be bearable.
What decided it is how little would go. The two share three rules: one order, no gaps, and no reading after a removal. Those take about 70 lines in the benchmark's `Judge`, and the rest of it times deliveries.
In their place the workers would have to send every delivery to the coordinator, and read each chain back from the relay, as the checker judges against the final chains. We built no merged version.

`DetectionTimeTest` used to print wall-clock times, and allowed more than the promise. It now asserts on the simulated clock, for 20 seeds each, that a fork or a withheld entry is exposed within 15 s.

### Wrong guesses

- We took a restore at a random moment for a hard one. Devices hand entries back so fast that almost nothing stayed lost.
- When no seed found the witness's removals put back, we suspected the rule. A count showed that only about 8 restore seeds in 100 made a witnessed removal outlast the founding.

## A second reading

A model that had written neither the fixes nor the rules read both against the manual, narrowed the rules, and ran about 6,000 seeds that restore the relay.

### The send that stayed pending

In seed 656 a member was left out of a successor. A send that has stopped used to move to the successor to be voided there, and hers had nowhere to go.

| Option | |
|---|---|
| End it as unknown | It is never false. But each command is a new process, so nearly every send that expired during a disaster would be called unknown, though it had never left |
| Move it when it can, and otherwise end it as unknown | It keeps two paths for one case |
| **Refuse it where it is** | Chosen, and a stopped send no longer moves. The void in the successor had protected nothing: a disk that is rolled back holds the send in the old part, where no void is seen |

### Excuses

| Excuse | Now |
|---|---|
| Any send or change might end unknown after a restore | Only one that the device had handed to a socket for a closed chain, or that a copy held. If it is handed back, it must turn out saved |
| Anyone might hold a key once some entry was lost | Only someone whom a lost entry seats |
| A change of rights counted as adding someone again | Only an admission does |
| Any message might be refused as `RESTORED` | Only in a ward with two rival successors |
| A witness's knowledge counted only if the witness never stopped | It counts if the witness lasted until the message left |
| Nothing asked whether a lost addition is repeated | `CARRIES_OVER` does |

We kept the others that came with restores, since each matches a stated limit. Four were [still too wide](#a-third-reading).
We tried to excuse from idleness only the device that lacks a lost key. That was wrong, because its colleagues look it up each time that it asks.

Some rules asked for more than is promised, and now excuse these cases. Each is in [the manual](../docs/restore.md#limits), except the last two.

- The sends of someone who is left out of a successor, or in a ward with no key left, wait until they expire. Someone who is unconfirmed in a closed part gets no more of its keys.
- A key is lost if its only holder has left.
- A device that alone knows of a removal waits for an admin. The simulated admin now acts when asked.
- An erasure that a late entry voids raises an alarm.
- A removal that was lost for good still explains a refusal, and one in a rival successor keeps keys from its subject.
- A device lists a role among the members until it has the rota.

### What failed

| Found by | Fault | Fix |
|---|---|---|
| Reading, then 2006404, 2007443 | Members who differed on a revoked device's last additions refuted each other's successor for good, with nobody lying | See below |
| 1000074 | A send waited for ever when a second restore took the founding of its successor, since nothing woke the old part | A send that waits in a closed part looks again twice a second. No story reproduced the order of events, so only the seed showed it |
| 2000349 and 11 more | A founding that had never left was called unknown after a restart | Only a copy's founding may have left |
| 2000730, 2001944 | Someone who was removed from a long ward and added again after a restore could never write from a new device. It waited for a proof of the old roster, which only members get | It does not wait for that |
| 2005124 | Every new device and sign-in waited 15 s for an entry that had been lost long before | Nobody waits once the ward has gone on |
| 2003864 | A ward could not go on after a second restore if the only holder of the last part's key had left | The founder takes the title from the part before |
| 2015306 | One false "not found" kept a device from ever founding | It asks again |
| 2012987 | A demotion that was handed back voided an order to erase that had been obeyed. New devices stopped at the first missing body, and so could never write in the successor | They raise the alarm and go on. To accept an order from anyone who had once been an admin would have let a lying relay erase in silence |
| 2003285 | Two distant sign-ins under one spare key replaced each other's offers, and neither got into a busy ward | The relay tells racers apart by their whole certificate. We first blamed the size of their runs |
| 2008615 | An urgent message that came while the clock was ahead was escalated that much later | Its patience starts no later than now |
| 2040962 | A device that was left out repeated its rejected founding every 5 s for ever | Once that has expired it does so about once a minute |

`FoundAfterRestoresTest` and `FoundBySimulationTest` have stories for all but 1000074 and 2015306. Three of our own fixes were wrong at first, and seeds showed each:
a founder went in circles (2012749), a device with an old list of revocations never judged a successor (2019714), and a doubted seat could not be confirmed after a second restore (2037704).

### Members who doubt different seats

A closed chain takes no claims, so devices cannot settle there what a revoked device did too late. Each used to demand that the successor have exactly the seats that it believed in.

| Option | |
|---|---|
| The founder leaves out everyone whom a revoked device added | All would agree, but a quiet ward whose admin had lost her phone would lose its members |
| Accept any founder's seats | A thief's accomplice, or a new device that doubts nothing, could seat an outsider for good |
| Refute a successor unless its founder vouches | Built first. It failed in 2 of 1,100 seeds, where the founder was the revoked device or the person in doubt |
| **Accept any seats that some honest device could hold, and treat those that this device doubts as it does a lost removal** | Chosen. An early entry in the successor, by a confirmed member who has not recorded the revocation, lifts the doubt as it would on one chain |

The price is that a modified founder can leave out people whom a revoked device added and for whom nobody has vouched on the chain. An admin can add them again.

### The fault that no seed found

Cutting each founder off as its founding leaves was not enough: 0 of 124 seeds found that only the founder applies the witness's removals. The absent device must also remove a present member
in each of its wards, and the rules must be as narrow as above. With that, 5 of the 217 restore seeds up to 1,000 find it: 126, 355, 559, 647 and 810. The suite runs the first, and all five pass without the fault.

With the final rules the faults by which a send lands in both parts, a revoked phone seats a role, and one makes an heir were put back again. They failed 5 of 23, 4 of 29 and 2 of 29 seeds that draw their theme.

### Fresh seeds after that

5,865 unused seeds from 5,000,000 ran with every kind of draw, on the code of `7283b772` just before it was rebased. Five failed, all under `SETTLES`, and none is mended or excused.
None lost, repeated, reordered or leaked a message.

| Seeds | What happened |
|---|---|
| 5004465, 5005635 | It appears that the sender had been removed by an entry that a restore took for good. Her send was refused only when it expired |
| 5003574 | A clock that was 89 minutes slow was set right while the authority was out of reach. The device kept its correction, took its list of revocations for old, and let a founding expire |
| 5003634, 5005558 | In runs with a backlog of thousands of messages, a send took 5.2 s and 7.7 s against the bound of 5. The first was from a new device, and we did not trace the second |

### The size of the device

The device was expected to shrink. Its sources had 26,092 lines in 0.2.0 and 27,894 before this reading, which added about 180 more. Two pieces that were written twice went.
`HeldBackSends` [went later](bugs/bug-new-send-under-the-new-id-overtakes.md), for the store's own order.

## A third reading

Another model narrowed four excuses to what the manual states, in `081aeba8`. The suite's 200 seeds still pass.

| Excuse | Now |
|---|---|
| Any late entry but a message explained an alarm about a missing body | Only where a successor ordered the erasure, and the late entry is a hold, or takes an admin's rights and leaves the order's author without any |
| A lost entry that added someone again let them hold every key of that part | Only if the message or its key left after that entry was saved. A founding does not count |
| A change could wait to expire if any ward had left its author out | Only if its own ward has |
| Whoever had ever been named keeper might keep a seat | They may read while the authority or the chain names them. At the end only the present keeper may keep a seat |

An admission that stays on the chain still excuses all earlier keys, since whoever is added reads history.

### Fresh seeds with these rules

10,670 unused seeds from 6,000,000 ran on the product's code of `f5bc90b3`, and four failed. **One is a leak.** None lost, repeated or reordered a message.
The product was not changed during this reading, and no rule excuses them.

| Seed | Rule | What happened |
|---|---|---|
| 6001062 | `CONFIDENTIAL` | **A removed member stayed in the ward and was given its new keys.** A successor was founded without his removal, and he was named keeper there. A second restore closed it, and he was replaced as keeper. `LostRights` takes over the closed part's intruders less its keeper, whom no policy can replace there, so the third part forgot the removal. The old excuse for keepers passes this seed. **It has since been fixed:** the keeper is now taken over with the others, and `FoundAfterRestoresTest` has the story |
| 6003160 | `NO_FALSE_ALARM` | A new sign-in had fetched erased messages, and was reading the chain a second time. A restore then took the order to erase. The device reported a missing body before anyone had handed the order back. The old rules fail it too |
| 6006567 | `SETTLES` | A new device's send took 6.0 s against the bound of 5, while it fetched 8,400 older entries. It looks like 5003634 |
| 6009653 | `STAYS_UP` | A device had not fallen idle after five minutes, in a run with a theft and a lying relay. It sent and received normally afterwards. We did not find what kept it busy. The old rules fail it too |

### Tests that had changed

| Change | Verdict |
|---|---|
| `f5bc90b3`, `Sabotage` | As strict, by reading. The assertion is the same, and only the sabotaged relay stops replaying pushes |
| `2c13b87d` | Stricter, by reading. It adds cases and narrows excuses |
| `9cda4fa5`, `ContentionTest` | Its model is kinder and its bounds are tighter. Five of its cases fail on the code before it. But the old test fails on the new code in one seed of four, with 1,010 ms against 1,000. The old model fetched each new key, which the leader now pushes, so no case bounds a sender that must fetch it |
| `f9545765`, `ErasingTest` | The assertions are the same, and the new case fails on the code before it. Each day now ends with 20 s awake. Without them three cases fail, since a device that has just woken no longer erases |
