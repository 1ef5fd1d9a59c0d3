# A rehearsal wrote to the real backup, and the real restore undid a revocation

Found by an independent check by a model. A rehearsal had the nodes' own settings, and enrolled two trial users. A later restore took its directory because that was the longest, and let a revoked phone in.

An identity cannot help, since a rehearsal restores that too. All that tells it from a real restore is that the original still runs. So a node that starts watches the [marks](bug-a-bucket-had-no-identity.md), and only reads if a namesake's keeps changing. That also keeps a rehearsal from deleting files.
At first one change was enough. The property test then had a node take its own last run for a twin, when a newer copy of the bucket was mounted.

A rehearsal while the real cluster is stopped, or under 0.5.0, still writes. So a restore checks that every edition of the directory leads to the one that it takes, and otherwise makes the operator choose.
Where one edition merely extends another, the longer is taken, since the shorter could undo a revocation. The exception is `--newest` where the maps show that the cluster went on without a rehearsal's shards.

A node now sends nothing to the backup for six seconds after its start, which shows only if all start at once.

The tests are `OwnedBucketTest.aRehearsalNever…`, `SurveyTest.aRehearsalWhile…` and `ContinuousBackupTest.ofTwoHistories…`.
