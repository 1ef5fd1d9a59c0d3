# A second restore succeeded over what the first had written

**Found by** an independent check by a model. `restore` exited with 4. Run again with `--newest`, or with the gap mended, it exited with 0 and kept the first run's shard.

**Cause.** For a shard that was present, it judged the bucket and never looked at the disk.

**Fix.** It compares the replica with the chosen history, and exits with 1 unless that is seen to hold it. A replica that is not being refilled may lag, so it is compared only if the operator has chosen a history or a time. Replacing the replica was rejected: it may hold the only copy of something.

**Cost.** The operator moves the folder away. A survivor that is damaged, or cannot be matched to the choice, also gives 1, after all that was missing has been restored.

**Tests.** `SecondRestoreIT`, `SurveyTest.whatOneChoiceRestored…`.
