# An ordinary push died with a node or a host

**Found by.** The project's own review. It was a listed limit.

**How it showed.** A closed phone got no push if the shard's leader failed just after the message, or during the phone's minute of rest. It also got none if the authority's host failed while sending, or the push service failed six times.

**Cause.** At each moment only one server knew that the push was owed, in memory.

**Fix.** Two now know. A node asks until the host says that a push has gone since the message, whose age it gives. A host keeps a push that must wait, unless the node says that the page was opened.
For what a failed leader had yet to ask, its successor goes through the last 20 s of the shard. The ages keep that from repeating pushes that went.

**Not taken.** Storing each owed push, which would add a write to nearly every message.

**Cost.** A node names each phone to its host about twice as often. After a failure it reads the last entry of up to 65,536 runs in each shard that it takes over, on the waking thread. Neither was timed.
A successor cannot tell an acknowledgement from a message, so one can then wake a phone. A push service that stays down is tried every two minutes.

**Left.** All replicas crash before any host has heard: `QuietPhonesTest.anOrdinaryPushOfWhichTheAuthorityNeverHeardOutlastsEveryNode` is expected to fail.

An independent check by a model also found that nodes list three hosts in different orders. A successor can then ask another host, which pushes again. Sorting the list is untried.

**Tests.** `QuietPhonesTest.anOrdinaryPushOutlastsTheNodeThatHadYetToAskForIt`, and `RingerTest`.

**What the logs allow,** from reading, with no attempt made. An entry has an ordinal but no time, and a restarted node no longer knows who was watching. So to go through a log's tail would push to everyone in a quiet shard for last week's messages.
Each node could store, every few seconds, the time and each shard's ordinal through which a host has taken all. After a start it would owe a push for every chain past that, with that age. That needs no new message.
To store only the owed phones would leave the last half second, which is all that is lost while the authority is up.
