# A newcomer to a long ward could not write while the only witness was down

**Found by** [the benchmark of an incident](../major-incident.md), and shown on real processes by an independent check by a model.

**How it showed.** A device first met a ward of 2,200 messages while the only witness was down. Its user read a question, and her answer expired while it waited for confirmation. Her colleagues went on writing.

**Cause.** A device that joins at a checkpoint sends nothing until that is confirmed. A colleague's head reaches it only through a witness or a direct comparison.

**What changed.** That rule stays, since the checkpoint may be false. `up` now starts three witnesses, so losing one stops no join. With a lone witness, [everyone waits](bug-lone-witness-was-excused.md) while it is down (`ef26562a`).

**Left.** She still waits while she reaches no witness that can answer for her ward.

**Tests.** None was added for it. `JoinTest` asks for the wait, and `TwoOwnersTest` for a join while one owner is down.
