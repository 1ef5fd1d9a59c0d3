# A node that came back late took the new shards off the map

**Found by** two independent checks by models. A node or gateway that started after `cluster resume` brought a map from before the disaster. The successors' shard vanished with its saved messages.

**Cause.** The map with the higher version wins, and a restored cluster counts on from its backup's. The lost history had counted further.

**Fix.** A map that adds shards takes the time in milliseconds as its version, if that is higher. No count from the lost history reaches it. A counter of restores was the first idea, but a second
restore of the same backups would count to the same number again.

It still fails if the lost history also added shards, and its clock then was later than the clock at `resume`. A second `resume` mends that.

**Test.** `RestoredMapTest.aNodeThatComesBackLateTakesNoNewShardOffTheMap`.

**Cost.** None. Versions were 64 bits already.
