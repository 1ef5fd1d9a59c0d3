# Someone who joined a rota could not read an open call

**Found by.** The project's own review. An independent check by a model showed it on real processes.

**How it showed.** The sender was offline. The new holder was "not a member", although a colleague on the rota was online.

**Cause.** A rota's warrant could only remove, so only the sender, who is the admin, could seat anyone.

**Fix.** Any member may seat, under the rota, all whom it lists. The chain's rules cannot tell that a rota has been replaced, so devices
do: such a seat earns a key only while a rota that stands lists its user (`RotaSeats`). A device also follows a later rota that it sees on the chain.

**Not taken.** Keeping the last rota's serial in the chain's state. It would not stop a rota that was replaced before the founding.

**Tests.** `OnCallTest.anyoneOnTheRotaLetsANewcomerInThoughNobodyOpensTheCall`, `WithheldDecreeTest.aSeatUnderAReplacedRotaEarnsNoKey`, and the vectors.

**Cost.** A new rule, which an older device takes for a broken link. A dishonest member can seat someone from an old rota, without a key,
until the next honest device removes them. With no member online, nobody has a key to give.
