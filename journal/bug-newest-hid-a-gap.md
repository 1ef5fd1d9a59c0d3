# `--newest` hid a gap, and `restore` exited with 0 over one

Found by an independent check by a model. Each command drew its own conclusion from two flags, and `--newest` switched one off. By the code, `--before` with too early a time also wrote an empty shard, which a second run then left alone.

`Survey` now gives one verdict to the status, the check and the restore. A time that the backup does not reach is refused before anything is written. A damaged snapshot counts as missing, and no longer stops a restore that can do without it.

The test is `SurveyTest`.
