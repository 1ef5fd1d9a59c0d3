# `cluster backup` of a gateway reported a backup that held no message

Found by an independent check by a model. The command never asked what the node stores. It now names the shards in the copy, and fails if there are none. The test is `RestoreAfterDrainIT`.
