# Erased messages were served until the operator resumed

**Cause.** A closed shard obeyed a lost order only with the authority's notice, which comes with `cluster resume`.

**Fix.** At level 2 a shard that knows itself to be closed needs no notice. A reader has only the relay's word for that, so it also keeps the
order's receipt as a debt. A relay that only pretends, with a former admin's help, has then signed a fork.

**Left.** With no witness and no member who holds the order, nobody knows that there was one.

**Test.** `ReadingAfterRestoreTest.anErasedMessageIsNotServedWhileTheShardWaitsForTheOperator`.
