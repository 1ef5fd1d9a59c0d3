# Going on without a dead third

**This was built, switched off and then removed.** `2e3f0d43` is the last commit with the code and its models, under `-Dchainmail.witnessesStandIn=true`. [The end](#why-it-was-removed) says why.

## Problem

A starting replica B cannot tell whether its disk is old, so it waited for A and C, unless it had had 6 s to pledge to shun A. A site that burned as another lost power stopped its shards until an operator came.
[We had called that unavoidable](bugs/bug-014-waiting-for-a-third.md), and it was, while a receipt could leave without a witness.

## Decision

What A alone knows matters only if it had a receipt, and [the panel](witness-panels.md) knows of every receipt. So once C has answered for 2 s and A has not:

1. B lodges a **fence**, a term 1,000 above any that it can see, with two of the panel. Each first tells every node all that it holds.
2. If B's or C's log holds all that those two know, B starts in that term. Otherwise it waits for A, as before.
3. No leader gives a receipt below a fence. A, if it is only cut off, hears of it before any later answer of a witness that has it. Every replica that hears of a fence moves up to it, so a B that dies halfway stops nobody.
4. A may have applied a commit that had no receipt, and that B forgot. When a leader beyond the fence contradicts it, it is set aside and refilled. Otherwise it keeps its files. Its late word is void.

A leader also lodges a mark before it changes the voters, or B and C could go on with an old map beside A and a newcomer.

## What the model showed

In `RaftModel` an entry now counts once its leader lodges it, at any later step. Any starting replica may put up a fence at any step. There are two terms before it and one election after.

| Three voters, one fence | States | |
|---|---|---|
| One old disk | 267,275 | Safe |
| Two, in turn | 1,814,951 | Safe |
| One old disk and a restart | 18,738,568 | Safe |
| A pledge, and two old disks | 5,259,846 | Safe |
| Without the fence's hold on leaders, the check of the logs, or the new term | | Each fails |

Two fences with an old disk and a restart did not finish in 25 minutes. The model has no move with a fence, and no refill of A. `DeadThirdTest` has those on real replicas, and at `bb0c74401` `LostSiteTest` lost a site on real processes.

**A wrong first guess** was to keep pledges as the quick way. But B's old disk may lack a pledge that only A holds. B breaks it behind a fence, and A later vouches for what it does not know.
So among three voters with a panel, a pledge counts only with a fence. A restart beside a long-dead node now takes 2 s longer.

**Fault runs found two more.** A replica that was sent a snapshot from beyond a fence was set aside if that was near its own end, which hit three healthy ones in four runs. It now loads the snapshot whatever it holds.
And the 2 s ran from the replica's own start, so on a starved machine power cuts put up 13 needless fences in one run. They now run from when the second voter answers. The same seed then put up none, on a less busy machine.

## A site that loses both its disks

**The first version lost a saved message,** as an independent check by a model showed on real processes. Site 3 was down, and sites 1 and 2 saved a message and lost power. Site 2 returned with old disks for its node *and* its witness, and went on with site 3.
Our model had let a replica's disk go back, but never a witness's with it.

Sites 2 and 3 hold the same bytes there as if nothing had been saved. **So no rule can go on once one site is silent and all of another has restarted,** unless a pledge was made first. That is the very case that we set out to cure, and it waits again.

A witness now draws a number at each start, and the leader puts the members' numbers in the panel's entry whenever one changes. A member that still has its number has forgotten nothing since that entry, and the log holds all before it.
A fence needs two such members, or all three, or a pledge. `SiteLossRuleTest` explores every history of two entries and two restarts in which one site's disks go back together. It finds the loss with the old rule, and none with this. It is apart from `RaftModel`. **Test:** `LostSiteTest.aSiteThatLostBothItsDisksWaitsWithOneThatWasDown`.

## What it rests on, and what is left

- Fewer than 500 elections pass without the panel or the other replica hearing of one. The model assumes that a fence is above every term.
- Five replicas, a shard whose replica is moving, a closed shard and a cluster with one witness wait as before.
- So does the meta group, which has no witnesses: its followers publish each map as they apply it, so there is no output to hold. Messages flow, but the dead node's replicas are not rebuilt until it is abandoned.
- A forgotten pledge is still believed if B later loses its disk again, with its witness's, and meets an A that has heard nothing since.
- A backup that A took of such a passed-over commit would hold it. That needs B's old disk too.

## Why it was removed

The forgotten pledge lost a saved message on real processes, twice in two runs:

1. C is silent, and B pledges to A to shun it.
2. A freezes. B returns with a disk from before its pledge, starts behind a fence, and saves a message with C.
3. Sites 2 and 3 fail. Site 2 returns with old disks, and A wakes.

Sites 1 and 2 now hold the same bytes as if step 2 had never happened, and then the pledge must let them go on: that is how a cluster restarts beside a site that burned last week.
So **no rule at step 3 can be safe.** Either pledges give up that case, or step 2 must wait. But in step 2, B, C and the witnesses see just what they would if no pledge had been made.

One way remains, which we reasoned about and did not build or model: a pledge counts only once two of the panel hold it, and a fence is refused while one stands.
Taking a pledge back would then have to be ordered against it across old disks, a backup would have to wait for the witnesses, and the bound on unseen elections would stay.
All that would cure only the failure of two *nodes* within 7 s whose witnesses run on, since the loss of sites was shown above to have no cure. `cluster abandon` already ends that wait.

Even while it was off, the code made a log that had jumped 500 terms pass for one that held every earlier receipt, and put an entry in the log at each restart of a witness. Both are gone.
