# An abandoned history expired before its week was over

An independent check by a model started the stores on empty disks, and restored 6.2 days later. It got none of 43 messages.

Each object aged by its own time, and a history's snapshot is older than its end. Now all that a history needs stays until `backup_keep_days` after the next thing was sent. Its own last piece would not do as the measure, since a quiet shard sends none.

The test is `SurveyTest.anAbandonedHistory…`.
