# The journal

Each file records one design decision: the problem, the options with their measurements, and what failed. A file describes the day on which it was written, so its figures and class names may be out of date.
The [manual](../README.md#documentation) describes today's product, and [Architecture](../docs/architecture.md) is the place to start.

This index lists the decisions that still hold. Some have been amended in part by a neighbour in the list, so read those too. When you add a decision, add its line here. When you replace one, move it to [Replaced](#replaced-or-never-built).

## The chain and its evidence

- [chain](chain.md): The hash leaves out signatures, so the losers of a race can all sign again at once.
- [signatures](signatures.md): Ed25519, and what to do where libraries disagree on a signature.
- [fork-consistency](fork-consistency.md): Forks are detected, not prevented: what signatures can force on a lying server.
- [joins](joins.md): A new device starts a long conversation at a checkpoint.
- [roster-links](roster-links.md): The roster is hash-linked, and a key is tied to a roster.
- [comparing-without-a-tree](comparing-without-a-tree.md): How two devices compare histories when one joined late.
- [later-forms](later-forms.md): How a program treats posts and entries from a later release.
- [shorter-pushes](shorter-pushes.md): A push omits what its connection has already carried.
- [lying-relay](lying-relay.md): Detection is tested on whole devices, against a relay that lies.

## Keys and revocation

- [epoch-keys](epoch-keys.md): One shared key for each epoch, encrypted to each device, and not MLS.
- [message-keys](message-keys.md): Each message has its own key, so an export opens only what it holds.
- [rekeying-under-churn](rekeying-under-churn.md): A removal is saved together with the next key.
- [respite-between-removals](respite-between-removals.md): Removals in a busy ward are spaced out, so that slow senders get through.
- [revocation-cutoffs](revocation-cutoffs.md): Members agree on the point where a revoked device's powers end.
- [hidden-revocations](hidden-revocations.md): A sender stops using a key if it has heard nothing of revocations for too long.
- [spare-keys](spare-keys.md): Recovery keys let a new device or a shared PC read with no colleague online.
- [keys-at-rest](keys-at-rest.md): A device's keys are encrypted without a prompt.
- [root-key](root-key.md): Devices pin an offline root key.
- [key-succession](key-succession.md): The root key replaces the authority's key, and says which old signatures stand.

## The relay's message path

- [relay-path](relay-path.md): Devices retry, so gateways and leaders need no durable state for requests.
- [contention](contention.md): The leader offers each loser of a race a later position.
- [hot-wards](hot-wards.md): How long the leader waits for those offers to be taken.
- [judging-at-landing](judging-at-landing.md): A run is validated on its own bytes, and not on an earlier try's.
- [waiting-twice](waiting-twice.md): A message is batched only at the gateway and at the leader.
- [pace](pace.md): When a shard proposes a batch.
- [hurried-runs](hurried-runs.md): Large wards and retries skip the batching delay.
- [prepared-runs](prepared-runs.md): Followers copy the leader's result for plain messages.
- [gateway-threads](gateway-threads.md): How many threads a gateway uses.
- [connections](connections.md): TLS WebSockets, admission, and the bounds on slow peers.
- [overload](overload.md): Excess work waits at the gateway, and pushes are coalesced.
- [credit](credit.md): Leaders grant credit to gateways, in place of adaptive windows.
- [short-of-processor](short-of-processor.md): A gateway that is short of CPU coalesces pushes sooner.
- [files-give-way](files-give-way.md): Files have a lower priority than messages.
- [disk-budgets](disk-budgets.md): One sender cannot fill the disks.

## Replication and placement

- [raft-library](raft-library.md): SOFAJRaft, and which of its parts we replace.
- [placement](placement.md): The cluster's map is one versioned value.
- [a-shard-for-every-store](a-shard-for-every-store.md): How many shards a cluster starts with.
- [where-shards-are-led](where-shards-are-led.md): Which site leads a shard, and where direct chats go.
- [failover](failover.md): Elections follow link failures, and not one timeout.
- [after-an-election](after-an-election.md): Gateways resend unanswered sends, and followers warm up the leader's code.
- [judging-a-leader](judging-a-leader.md): When a slow or partitioned leader hands over.
- [slow-nodes](slow-nodes.md): Nodes find a slow peer by probing each other.
- [stalls-and-moves](stalls-and-moves.md): Whether moving leaders and devices pays on noisy hosts.
- [returning-replicas](returning-replicas.md): A restarted replica does not vote until it knows that its disk is current.
- [second-restart](second-restart.md): A replica can restart while another is dead.
- [returning-under-load](returning-under-load.md): A returning replica catches up without delaying messages.
- [overlapping-syncs](overlapping-syncs.md): On a slow disk, a sync does not wait for the previous one.

## Witnesses behind receipts

- [rolled-back-snapshots](rolled-back-snapshots.md): Witnesses remember each shard's position, to catch a rollback of every disk.
- [a-witness-behind-every-receipt](a-witness-behind-every-receipt.md): With no witness, chat waits.
- [witness-panels](witness-panels.md): Each shard uses three witnesses, and a receipt needs two.
- [holding-output](holding-output.md): The leader applies at once, and holds its output for the witnesses.
- [receipts-in-one-round](receipts-in-one-round.md): Followers and witnesses sync in parallel: the rules and their model.
- [early-words](early-words.md): How the servers implement those rules.
- [standing-in](standing-in.md): Witnesses can answer for a replica that stays down, and why that is off by default.
- [a-zone-that-stays-down](a-zone-that-stays-down.md): A proof that a zone which stays down after a power cut must be waited for.

## The witness

- [witness](witness.md): Devices exchange heads through a separate server, by default.
- [two-owners](two-owners.md): Two witnesses own each conversation.
- [losing-a-witness](losing-a-witness.md): A device changes witness without listing everything again.
- [witness-table](witness-table.md): The witness uses the relay's table and log.
- [witness-shelf](witness-shelf.md): Idle conversations leave the witness's heap.
- [witness-cost](witness-cost.md): Notices are batched by round.
- [witness-per-message](witness-per-message.md): A change is logged as a patch.
- [witness-at-scale](witness-at-scale.md): The witness's threads and garbage collector.
- [lodging-beside-a-crowd](lodging-beside-a-crowd.md): A crowd of devices must not delay a witness's answers to leaders.

## Losing a gateway or a site

- [the-large-runs-of-0.7.0](the-large-runs-of-0.7.0.md): Panels spare the owners, and slow leaders give way even while a site goes or returns.
- [a-site-lost-and-back](a-site-lost-and-back.md): A slow follower still counts, bulletins go by the clock, and a shard waits for a gateway's last stretch.
- [spare-connections](spare-connections.md): Each device keeps an idle connection to a second gateway.
- [relieving-gateways](relieving-gateways.md): Gateways with room take devices from slow ones.
- [reconnecting](reconnecting.md): How one device, and a crowd, reconnect.
- [streams-and-marks](streams-and-marks.md): Catching up costs what was missed: streams for gateways, digests for devices.
- [sends-behind-a-takeover](sends-behind-a-takeover.md): Sends do not queue behind a crowd's syncs.
- [the-end-of-a-cut](the-end-of-a-cut.md): Devices dial the zones in turn.

## Storage, files and backups

- [log-store](log-store.md): Entries go in a log and conversations in a table, outside RocksDB.
- [erasing-in-proportion](erasing-in-proportion.md): Erasing and revoking rewrite only the files that they touch.
- [restarting](restarting.md): A restarted store replays little.
- [checks-and-refills](checks-and-refills.md): The daily check for damage resumes, and a refill goes as fast as its link.
- [uncited-chunks](uncited-chunks.md): Uploads that no message cites are deleted.
- [files-in-a-bucket](files-in-a-bucket.md): Attachments can go to S3, and bypass the log.
- [continuous-backup](continuous-backup.md): The backup follows the log.
- [an-old-store](an-old-store.md): What grows in a store of 20 million entries.

## Restores

- [restore](restore.md): What an operator's restore must cope with.
- [successors](successors.md): A restored or forked ward goes on in a new chain, and who belongs in it.
- [one-order-across-a-restore](one-order-across-a-restore.md): A ward keeps one order across a restore.
- [wanted-roster](wanted-roster.md): After a restore, each person's latest change of membership wins.
- [split-by-a-restore](split-by-a-restore.md): Members are warned if a restore splits a ward in two.

## The device

- [device-core](device-core.md): A device is a state machine with no I/O.
- [outbox](outbox.md): A send is saved once or refused, through crashes and copied folders.
- [one-queue-on-a-device](one-queue-on-a-device.md): All requests pass through one queue.
- [ages-of-changes](ages-of-changes.md): A change that waited does not undo a later one.
- [unknown-outcomes](unknown-outcomes.md): A device says so when it cannot know what became of a send.
- [unsent-text](unsent-text.md): Drafts move to the outbox in one transaction.
- [first-fetch](first-fetch.md): A new device fetches its most recent conversations first.
- [seen-and-current](seen-and-current.md): One definition of seen, current, owed and late, for every interface.
- [device-clocks](device-clocks.md): The age of a revocation list does not depend on the device's clock.
- [one-time](one-time.md): Every reader shows the same time for a message.
- [dates-in-doubt](dates-in-doubt.md): A date that the device could not check is marked.
- [leavers-and-veterans](leavers-and-veterans.md): Thousands of leavers, or of conversations, do not delay a send.

## The page and the browser

- [browser-device](browser-device.md): The Java device is compiled to JavaScript, and not written twice.
- [browser-connections](browser-connections.md): Browsers authenticate servers inside the WebSocket, so a proxy may end TLS.
- [browser-speed](browser-speed.md): What makes the page open and send quickly.
- [chat-page](chat-page.md): The page's logic runs with the device, and pushes changes to the view.
- [on-screen](on-screen.md): What counts as read, and what a click acts on.
- [quoting-corrections](quoting-corrections.md): Which part of a correction an excerpt shows.
- [mixed-direction](mixed-direction.md): Numbers between right-to-left and left-to-right text.
- [translated-page](translated-page.md): The page stays correct under a browser's translator.

## Clinical work, and programs

- [on-call](on-call.md): Roles, handovers, and who reads what is sent to a role.
- [in-place-of-a-pager](in-place-of-a-pager.md): The authority repeats urgent calls until they are answered.
- [an-alert-that-one-person-takes](an-alert-that-one-person-takes.md): An alert ends when the first person takes it.
- [who-was-reached](who-was-reached.md): Who owes an acknowledgement.
- [web-push](web-push.md): Phones are woken by Web Push.
- [every-message-wakes](every-message-wakes.md): The relay finds the phones to wake for ordinary messages.
- [heirs](heirs.md): A ward whose last admin leaves gets a new one.
- [records](records.md): The records keeper is a visible member of every ward.
- [sweeping-as-fast-as-the-relay-allows](sweeping-as-fast-as-the-relay-allows.md): How quiet wards get the keeper, and lose leavers.
- [hl7-guesses-nothing](hl7-guesses-nothing.md): Laboratory reports are posted whole, and never struck out.
- [command-line](command-line.md): How commands start quickly, and what they count as seen.
- [http](http.md): HTTP has one request for each of `pipe`'s operations, and webhooks.
- [one-position](one-position.md): A bot resumes all its conversations from one position.

## The authority and identity

- [directory](directory.md): Every server copies one append-only directory.
- [authority-on-three-hosts](authority-on-three-hosts.md): The authority is replicated with the relay's Raft code.
- [authority-at-a-million](authority-at-a-million.md): What the authority needs for a million devices.
- [staff-register](staff-register.md): Each person has a signed listing.
- [signing-in](signing-in.md): Staff sign in with the hospital's OpenID provider.
- [identity-system-in-charge](identity-system-in-charge.md): SCIM, suspensions, and wards that follow groups.
- [operators-scopes-and-log](operators-scopes-and-log.md): Operators have scopes, and their acts are logged.

## Installing and operating

- [installing-from-one-file](installing-from-one-file.md): One file describes the cluster, and hosts join with one-use tokens.
- [kubernetes](kubernetes.md): The image is built from the release, and each server is a StatefulSet of its own.
- [feature-levels](feature-levels.md): Formats change by feature level, so upgrades need no outage.
- [level-three-is-the-floor](level-three-is-the-floor.md): This release serves only from level 3.
- [tracing](tracing.md): Each stage keeps its own timestamps, which are joined afterwards.
- [collector](collector.md): Nodes use Shenandoah, and not its generational mode.
- [first-use-of-memory](first-use-of-memory.md): Nodes touch their whole heap as they start.
- [cold-nodes](cold-nodes.md): Start-up caches, and what an idle node costs.

## Code, tests and benchmarks

- [packages](packages.md): No package is in a cycle.
- [library-assumptions](library-assumptions.md): What we assume of our libraries, checked against their sources.
- [simulation](simulation.md): A deterministic simulation runs the real code from a seed.
- [fault-runs](fault-runs.md): Fault runs use real processes, and judge only what devices see.
- [adversary](adversary.md): Key leaks are tested by kind, with a seeded adversary.
- [suite](suite.md): All tests share one queue.
- [flaky-tests](flaky-tests.md): Why tests failed by chance, and how that is avoided.
- [load-generator](load-generator.md): The benchmark runs real device code.
- [trusting-the-bench](trusting-the-bench.md): How the benchmark decides that a message is owed.
- [hard-cases-on-one-machine](hard-cases-on-one-machine.md): Noisy hosts, slow disks and cut sites are emulated on one machine.
- [setting-up-and-recipients](setting-up-and-recipients.md): What a large run's set-up costs, and how a store finds a message's recipients.
- [three-sites](three-sites.md): How distance between sites is emulated.

## Replaced, or never built

- [storage](storage.md): The first store. See [log-store](log-store.md).
- [dead-third](dead-third.md): Removed. See [standing-in](standing-in.md).
- [sending-ahead](sending-ahead.md): Removed. A send waits for the backlog.
- [hl7](hl7.md): The first listener. See [hl7-guesses-nothing](hl7-guesses-nothing.md).
- [hl7-what-stands](hl7-what-stands.md): The second, replaced by the same.
- [everyone-acknowledges](everyone-acknowledges.md): A design for answers outside the chain, which was not built.
- [three-attempts-that-were-undone](three-attempts-that-were-undone.md): Prototypes for restores' known issues.
- [what-needs-a-new-format](what-needs-a-new-format.md): Designs for known issues, which were not built.

## The other files

- **Why known issues stay open:** [known-limits](known-limits.md), [what-a-restore-cannot-mend](what-a-restore-cannot-mend.md), [waits-and-losses-that-stay](waits-and-losses-that-stay.md) and [arguments-that-were-checked](arguments-that-were-checked.md).
- **Checks by models that did not write the code:** [independent-check](independent-check.md), [last-check-of-0.6.0](last-check-of-0.6.0.md), [last-check-of-0.7.0](last-check-of-0.7.0.md), [trying-the-integrations](trying-the-integrations.md), [refuting-the-receipts](refuting-the-receipts.md), [reviewing-early-words](reviewing-early-words.md) and [tests-that-asked-less](tests-that-asked-less.md).
- **Bugs:** [bugs/](bugs) has a file for each, and [fixes-by-release](fixes-by-release.md) lists the early ones.
- **Measurements:** the rest record benchmark runs, profiles and trials. [Performance](../docs/performance.md) has the current figures, and links to the runs behind them. [0.7.0-beside-0.6.0](0.7.0-beside-0.6.0.md) times every kind of workload on both releases.
