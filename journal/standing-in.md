# The witnesses stand in for a silent replica

## Problem

A replica that starts cannot tell whether its disk is old, so it waited for every other. After a power cut with one node down, or when a node restarted within 6 s of another's death, chat stopped until that node was back. etcd goes on in under 4 s, since it trusts its disks.

## The rule

The silent replica may know two things that the others have forgotten: entries, and terms. [The keepers](receipts-in-one-round.md) bound both.

1. Most voters answer, none of them hears a leader or is known to be empty or restored, and neither the voters nor the panel are changing. The panel has three members.
2. The replica reads all three. That only decides whether to try.
3. It fences all three at a ballot that leaps. From then on the silent replica gives no receipt.
4. By the answers to that fence, the best log must hold every commit. At least two witnesses must know the shard.
5. It writes the last word back under its ballot, and takes that as its term. The next opening adopts the word's entries.

If the log fails the test, the replica waits as before. It never closes the shard, since the silent one may hold everything.

**The bound on terms** needs no state. Terms come in blocks of 128, and a replica campaigns for the first of a block only once it has fenced a quorum at the term before. So no term in use is more than a block past what the keepers have promised, and a leap of two blocks clears it by one.
Each replica fences as soon as it reaches the last term of a block, so no election waits for that. The earlier plan had each remember the last term that it knew to be fenced, which a restart forgets.
A creation of a shard has 2²⁰ terms before it looks like another, and a leap takes 256.

**A replica that was overruled.** If one of the two did have an old disk, the silent one may have applied entries that got no receipt, and that the new leader replaces. It is set aside and refilled when a leader of a leapt term contradicts it. It is too when that leader sends it a snapshot, which cannot be compared, so a replica that stays away for hours is copied whole.
Each stand-in also leaves its ballot and the last commit in its node's own word. If the shard closes before the silent replica is back, that one drops what it applied beyond.

## Options

| Option | Why not |
|---|---|
| Stand in with one or two witnesses | A receipt is then on one alone. One zone's old disks would reuse an index, where today the shard waits |
| Leap by a random amount, with no bound | Two leaders would share a term now and then, and a creation's terms would run out sooner |
| One replica fences and tells the other | It must prove that it fenced after the other's start. A second leap costs only terms |
| Write nothing back with three keepers | The model closes an honest shard: the old leader's stray word reaches a witness that has lost the fence with its disk |
| At a closing, drop all that no word vouches for after any leap | An old disk or backup from before two honest power cuts would lose saved messages |
| Keepers for the meta group | Chat does not need it. It waits as before, so replicas move only once the node is back, abandoned or vouched for |

## What the model showed

`KeeperModel` now has doubt in each replica, old disks mixed with resumed memory, a majority of old disks beside a replica that only lagged, blocks of four terms, and a change between two panels that share one member. `KeeperStoriesTest` plays through what a search takes too long to find.

| Left out | What follows |
|---|---|
| A start is in doubt | An index is reused |
| Doubt ends for each shard by itself | An index is reused |
| A ballot of each replica's own | With six keepers, an honest shard is closed |
| The fence before a new block | A leap lands too near the silent replica's term |
| Votes pass on the tail that a restart heard of | The replica that only lagged reuses an index |
| An opening hears both halves of a joint panel | An index is reused |
| A change of panel ends only after its first entry had a receipt | An index is reused |

The change of panel was checked by random runs only, 300 of 80 steps for each kind of rollback.

**A wrong guess, made twice.** To save a read, a replica judged whether it might be overruled by the term at the end of its log. The model elected it once more first, and then overwrote what it had applied.

**Not in the model:** closed shards, snapshots, pledges, five replicas and changes of voters. `StandInTest` has the first two. A leader lodges an empty entry before it changes voters, and a follower takes that only with the map that shows the move, so a log that passes the test comes with that map.

## What the record of clients found

With real processes under load, one old disk closed a shard a minute after a stand-in. The silent leader had given a receipt for an entry in a word's tail, which the opening adopted at another place. Its node's own word for the old place was still in a socket, and reached the witnesses later. The next replica to restart took it for a rival.
The model has no words of the nodes' own. Those from before a leap now refute nothing, since the keepers' word covers them.

## What it costs

An old disk could never cause a loss, whatever became of the witnesses. Now it can if, besides, the only other replica that has the message is silent, and *both* witnesses that heard of it have gone back too. That world looks just like the power cut, so no design avoids it.

**So it is off by default.** At first it was always on, with that limit written beside the promise. But the aim was to come back by itself *with no promise weaker*, and for this case the two cannot both be had.

| Option | Verdict |
|---|---|
| Always on, with the limit stated | A hospital that reverts its machines to last night's snapshots, and leaves one off, could lose a saved message that 0.6.0 kept |
| Delete it | A hospital that takes no snapshots would wait for a person after every such power cut |
| **Off, unless every node has `silent_replica = "witnesses"`** | Chosen. Each replica that answers must welcome a stand-in, so one node with the default keeps the wait. `cluster vouch` ends it |

`StandInTest` has that world. With the setting on every node, the two go on without the message.

If the same nodes stand in twice for one absent replica and their own disks have gone back in between, the first note is replaced. Should the shard then close, that replica may keep an entry that was overruled.

## One witness that stays down must be waited for

Second keepers on the authority's hosts were meant to stand in for a witness. **No choice of quorums does that and keeps today's promises.**

1. Chat outlives the authority and one witness, though they die in the same instant. So w1 and w2 alone give a receipt, while w3 and the three second keepers have heard nothing since some moment *t*.
2. All the nodes' disks and zone 1's may go back to *t*. Let them, let w2 stay down, and start the rest.
3. Every running server now has the disk that a power cut at *t* would have left. If that power cut heals without w2, the index is given out again. ∎

The best candidate gives up step 1. A receipt needs two witnesses and either keeper of the third zone, or two whole zones, and a restart needs the three witnesses or any five.
A throwaway copy of the model found it safe, in 835,861 states of three small budgets and in random runs of every kind of rollback. By the formula its restart is just what was hoped. Letting two witnesses alone do as well is step 1 again, and the search for that counterexample did not end in five minutes, so the proof stands by itself.
A leader that changes back to the plain panel when it has no keeper to spare does not help, since that change needs a receipt under the panel of six. Second keepers on the nodes' hosts go back with the nodes.
Six keepers on six hosts of their own would do, with any four for a receipt. That asks for three more machines and doubles the lodging, and is not built. So this case keeps `cluster vouch`.

## So must one of the authority's hosts

The authority confirms a change once two hosts and any one node or witness have it. Let that be hosts 1 and 3 and zone 1's node, while the others are cut off. Put zone 1's disks back and keep host 3 down. Hosts 1 and 2 and every other server then look as after a power cut, and going on forgets a confirmed revocation.
To stand in, two zones' servers would have to hold each change, its notes and its terms. Revoking would then need more of the hospital to be up than it does today. Chat does not wait for the authority, so it keeps the wait, and `cluster vouch` now ends that too.

## Two more waits beside a dead witness

**A second witness stalls while the third restarts.** The stalled one saw 3 s of silence, which is also how a resumed node looks, so the nodes trusted no link. Now the witness says how long it was from the last ping before the silence to the second after it. The node counts the ticks that it ran between those two. If under 2 s are left over, which is the silence that a witness lets pass anyway, it was not put back.
Counting the wait for the first answer would be wrong, since a late answer could hide a resume. A link that ends after 10 s gets no such excuse.

**A shard is added after the nodes have stalled.** A shard with no panel took any one witness's word for a receipt, so after a break it had to hear all. If the list allows just one panel, the shard now goes by that from its first receipt.
