# `--newest` hid a gap, and `restore` exited with 0 over one

Found by an independent check by a model. Each command drew its own conclusion from two flags, and `--newest` switched one off. By the code, `--before` with too early a time also wrote an empty shard, which a second run then left alone.

`Survey` now gives one verdict to the status, the check and the restore. A time that the backup does not reach is refused before anything is written. A damaged snapshot counts as missing, and no longer stops a restore that can do without it.

Three more of the kind were found by reading. The loss of a shard's last piece left no trace, so `shard-N/last` now names it, for one more write a piece. The status ignored the map and the directory, which one node now reads back.
And a damaged directory stopped the restore of nodes, which can get it from the authority.

The test is `SurveyTest`.
