# One dishonest node can close its shard

**Found by** reading, and shown by `FalsePositionTest`: a node lodges a position that the shard never reached. **Not fixed.**

The only cure at the witness is to want a second replica's word. But a snapshot from the last instant is exposed by the leader's word alone, so that would trade a stop, which loses nothing, for a reused index.
Followers could sign each acknowledgement for the leader to pass on, at one more signature for each batch on each replica. That would not stop the liar: it can say in a probe that the shard has lost data, or as leader send each follower another log.
Raft trusts its members, and three replicas cannot outvote one that lies in any protocol. That takes four.

What holds is that the log names the node, and that a closed shard loses nothing and goes on after `cluster resume`.
