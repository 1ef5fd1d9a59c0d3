# A test's 200 wards all fell in one shard

**Found by** the full suite, once, on a starved machine. `ZoneLossTest` failed in its set-up.

**Likely cause, from reading.** A device founds only in the shards that its node advised when it connected. Nodes whose first round trips take over 4 ms think that their zones are far apart, and advise only their own zone's shards. We first suspected a new label in foundings, which has no part in the choice.

**Fix.** The founder connects again after every 20 tries. The limit, the faults and the assertions are unchanged. The failure was not reproduced.

**In the product,** that advice stayed until the device reconnected or the map changed, so a bot could found every ward in one shard. A gateway now tells its devices again once other advice has held for 30 s (`ShardAdviceTest`, which has the rule and no real gateway).
It costs one frame for each device each time.
