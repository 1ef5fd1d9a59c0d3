# After a drain, the `up` that a restore prints failed

Found by an independent check by a model. A drained node stays in a trial cluster's folder. Without its disk it has no map, and `up` stopped everything because it served nobody. `up` now asks that only of members. The test is `RestoreAfterDrainIT`.
