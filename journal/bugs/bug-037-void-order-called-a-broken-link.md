# An erasure that an honest relay had obeyed was called a broken link

**Found by.** The simulation. Its checker was then given an excuse for it.

**How it showed.** After a restore an admin had the old part erased. Her demotion, which only an offline phone held, came back later. Every new device then accused the relay.

**Cause.** A reader judged the order by the old chain's last state. The shard had judged it by the state that it had then.

**A fix, undone.** A device gave a notice in place of the alarm if the order would have been sound but for a hold or a loss of rights, and the old chain had grown since its successor was founded.
A model that had not written it found that a lying relay and an admin who was demoted long ago could then withhold a restored part's messages, even under a hold, with no broken link. `LongDemotedAdminTest` failed with that fix, and passes without.

**Why it was not narrowed.** She can found a successor that cites the last entry at which she ruled, and give her order there. Those are the chains that an honest relay has after a restore from a backup of that age. No entry or receipt has a time that could say otherwise.
The witness could show a successor that cites a later entry, but a ward in which nobody has written since has none. So every excuse for the honest relay covers the liar too, and the brief says that a missing message is a broken link.

**Left.** The alarm can name an honest relay. It takes a restore that loses a hold or a demotion, a witness that lacks it too, an erasure before its holder is back, and a device that had yet to fetch those messages. The alarm is right that they are missing with no valid order. The device goes on, and the checker has no excuse for it.

**Tests.** `ReadingAfterRestoreTest.aDemotionThatComesBackAfterAnErasureRaisesNoAlarm` is expected to fail. `FoundAfterRestoresTest.aNewDeviceGoesOnThoughAChangeThatCameBackHasVoidedAnOrderToErase` expects the alarm again.
