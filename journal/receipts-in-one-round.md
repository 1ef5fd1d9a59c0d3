# Receipts in one round of syncs, and restarts with a server missing

## Problem

A message is replicated and synced, and only then [lodged and synced again](a-witness-behind-every-receipt.md). That is 10 ms of the 34 inside the relay, and with 10 ms syncs p50 goes from 31 to 76 ms.
After a power cut, chat needs all three nodes and all three witnesses.

**What must stay true.** All the nodes' disks or memories go back, the keepers of any one zone lose their disks or get old ones with them, and still no index is reused. No timeout shrinks a quorum.
A *keeper* is whatever stores lodgements: a witness, or a second one in its zone.

## Why positions are not enough

A disk that was copied at some moment equals one that lost power then. Let a keeper sync a proposal's position while the replicas sync the entry. After a power cut, "the keeper has p, and the logs end before p" is either an honest crash or a rollback past a receipt.
So a lodgement that is made before the commit must carry the entry. A commit word that is not synced would be weaker than today's.

## The design

`Quorums`, `Kept` and `OpeningRule` are the rules.

1. **A word** is a ballot, the last commit, and the entries after it. A keeper holds only the last word of each shard, so an entry's bytes go once a later word's commit passes it. Lodging after the commit is the same word with no entries, so early or late is a policy. A receipt waits for Raft's commit and for a quorum of keepers.
2. **Within a ballot a word is a compare-and-swap.** It names the end of the word that it replaces. A leader names only an end that its own log holds, by a checksum over the whole log, which snapshots must carry. A keeper refuses lower ballots.
3. **Each term is opened.** The leader fences a quorum at its term and reads them. Its log must hold the commit of the furthest word of the highest ballot, and agree with every other word of that ballot. It then logs one *opening* entry with the commands that the word has beyond its log, and proposes nothing until that is committed. If its log has an opening of a later term than the word's, it adopts nothing, which makes adoption happen once.
4. **A restart settles with the keepers**, if most replicas have restarted or one is silent. It fences enough keepers to expose every receipt, at a ballot that is above all that it has heard and that no other replica can choose. If the best log that answered passes the test in 3, by the answers to that fence, it writes the furthest word back under that ballot, and takes that ballot as its term. Otherwise it waits for the silent replica, or closes the shard if there is none.
5. **If a replica is silent, that ballot leaps** by more terms than can pass without a keeper hearing. The silent one may have been elected with a vote that is now forgotten. If it has applied what the new leader lacks, which takes an old disk, it is set aside and refilled.
6. **A replica that may have been resumed, or has just started,** needs, for a receipt or an opening, keepers that expose every receipt. Those whose processes it cannot recognise are suspects. It stops doubting once such a set has accepted a word of *its shard* that was *sent after* the doubt began, or a replica with no doubt vouches for it.

| Keepers | A receipt, or an opening | A restart |
|---|---|---|
| 1 | It | It |
| 2 | Either | Both |
| 3 | Any two | All |
| 6, two in each zone | Any four, or the three witnesses | Any five |

One formula gives the last column and rule 6: those that were not heard, together with the suspects of any one zone, must be too few for a receipt. `QuorumsTest` shows that up to three it equals `WitnessRule`.

## What the model showed

`KeeperModel` has three replicas and calls the three rule classes. In every state it checks that no index is given out twice and no command applied twice. Until most replicas go back, it checks that no term has two leaders and that no quorum refutes the best log.
Without rollbacks it also cuts the power of any two or three replicas, leaves out any one of them and, of six keepers, any one too, and requires a new receipt.

A replica goes back to any part of any leader's log, each to its own, so no snapshot is stored and copies of different ages are covered. A *stray* word reaches one keeper alone. With "any", every word goes keeper by keeper.

| Keepers | Goes back | Commands, elections, strays, crashes | States, all safe |
|---|---|---|---|
| 3 | Nothing | 2, 1, any, 1 | 2,190,693 |
| 3 | One disk, and one keeper at any time | 2, 1, any, 0 | 4,927,191 |
| 3 | All disks, and one keeper | 2, 1, any, 0 | 486,986 |
| 3 | All memories, and one keeper | 2, 1, any, 0 | 1,446,688 |
| 3 | Nothing | 1, 2, any, 1 | 7,678,082 |
| 3 | All disks, and one keeper | 2, 2, any, 0 | 19,228,987 |
| 6 | All disks, and one zone | 2, 1, 0, 0 | 10,719,625 |
| 6 | Nothing | 1, 1, 0, 0; and 1, 0, 2, 0 | 177,709; 4,993 |
| 6 | One disk, and one zone at any time | 1, 0, 1, 0 | 177,610 |
| 6 | All memories, and one zone | 2, 0, 1, 0 | 412,027 |
| 2; 1 | All disks | 2, 1, any, 0 | 119,557; 31,586 |

All memories with two elections did not finish in 700 s. Seeded random runs with four commands, four elections and three crashes add about a million steps for each kind of rollback with three keepers, and a tenth of that with six.

| Left out | What follows |
|---|---|
| The entries in an early word | After a power cut nothing is saved |
| Adoption | Old disks reuse an index |
| "A later opening adopts nothing" | A command is applied twice |
| The fence | A resumed leader and a new one both give receipts |
| The comparison before a word replaces another | A resumed leader's longer word hides a receipt |
| Checking the other words of the highest ballot | An opening takes the rival |
| Suspecting restarted keepers | An index is reused, **with six keepers too** |
| The leap | A term has two leaders |
| Writing back | With six, one old disk closes the shard: the keeper that was not heard has a commit that the others went on without |
| Testing the log before standing in | One old disk closes the shard |
| Setting aside | A leader overwrites what a replica has applied |

**Not in the model:** changes of voters, five replicas, snapshots and compaction, pledges, closed shards, and a second rollback. A fence and the reading of its quorum are one step. A restart that gives up has written back to one keeper or none.
A follower takes its leader's whole log, where JRaft would keep a rival entry of the same term and index. The keepers' checksums, and not Raft, are what stop that follower from leading.

## What a second model found

It [refuted the first wording](refuting-the-receipts.md) in six places, where the model assumed more than the rules said. The rules above are mended. For the checksum and the fence they now say what the model always did.
The other four mends and a change of panel [were modelled later](standing-in.md#what-the-model-showed), and the table of states is from before that.

## Wrong guesses

| Guess | Why not |
|---|---|
| With six, any two receipts share two keepers, so a node need not know whether a keeper restarted | The two can be one zone. Rule 6 stays for six |
| A receipt needs any four of six | Chat would stop with the authority's three hosts, which it outlives today. So the three witnesses also do |
| Four or five keepers help | A zone with one keeper is in a quorum with just one other zone, so a restart needs it. Second keepers count only if every zone has one |
| Pledges can go | Standing in needs a restart's quorum, which a dead zone denies. A pledge is what lets a second zone restart then |
| A replica knows by a gap in terms at the end of its log that it must be set aside | A random run elected it once more first. It must compare what it has *applied* |
| A new leader must lodge before it proposes | Its opening entry carries the decision |
| Two keepers are as good against memory | With snapshots of different ages and an election, two quorums of one miss each other. That is so today as well |

## What six keepers cost

**Availability.** Today chat goes on with two witnesses and nothing else. With six it stops if the authority's three hosts and a witness, or a zone and one more keeper, are lost at once.
That [cannot be avoided](a-zone-that-stays-down.md#the-same-for-one-server). A leader with no keeper to spare can change back to a panel of the three witnesses, by the usual two entries, so that only losses within that second add up.
A restart with all three of the authority's hosts down would wait too, as it does not today. So six keepers trade one promise for another, and [no other quorums avoid that](standing-in.md#one-witness-that-stays-down-must-be-waited-for).

**Bytes.** Any one keeper may be the only one left that knows of a receipt, so each of the quorum needs the bytes. If some had only positions, a restart with a server missing would sometimes have to wait for it.
At 40,000 messages a second of about 700 bytes (computed), early words come to 56 MB/s for two keepers and 112 for four, on the network and on disk. The plan was therefore to lodge early only where that gains, which [was dropped](early-words.md#where-it-departs-from-the-plan).

**Memory of a keeper.** If a zone's keepers are resumed with their memory together with all the nodes, and the other zone that knew is cut off, nobody can tell, [as with a zone that stays down](a-zone-that-stays-down.md). That is so today too.

## State

The servers use these rules at level 4, with the witnesses as the only keepers. They also [overlap their syncs](overlapping-syncs.md) and [recognise a witness that has run on](bugs/bug-reset-beside-a-dead-witness.md), which rule 6 needs.
`cluster vouch` ends the wait for a zone. It is also the only way past one missing witness.

The steps:

0. **The four mends** are modelled.
1. **The swap and the fence** are [built](early-words.md).
2. **Standing in** is [built](standing-in.md).
3. **Early words** are [built](early-words.md), and always used.
4. **A keeper in its own process,** and then on the authority's hosts. It needs a port, which an upgraded site's firewall may not pass, and a certificate there. A panel should take it only once every replica reaches it.
   Nobody has yet measured whether the 1.2 s that receipts waited beside a crowd was for processors, the collector or the disk. A process of its own helps only with the collector.
