# An erasure that an honest relay had obeyed was called a broken link

**Found by.** The simulation. Its checker was then given an excuse for it.

**How it showed.** After a restore an admin had the old part erased. Her demotion, which only an offline phone held, came back later. Every new device then accused the relay.

**Cause.** A reader judged the order by the old chain's last state. The shard had judged it by the state that it had then.

**Fix.** `VoidedErasures` recognises an order that would have been sound but for a hold or a loss of rights, if the old chain has grown since its successor was founded.
The device shows those messages as unreadable, not as erased, and gives a notice that names who signed the order. It erases nothing of its own. The checker's excuse is gone.

**Test.** `ReadingAfterRestoreTest.aDemotionThatComesBackAfterAnErasureRaisesNoAlarm`, and `PromiseTest.aRestoreExcusesNoAlarmOverAMissingBody`.

**Cost.** After a real restore, a lying relay and someone who was once an admin can produce the same chains on purpose. A new device has nothing that tells the two apart.
It now gives that notice in both cases, where it gave an alarm in both. Any other missing body is still a broken link.

**Second reading.** A model that had not written the fix found that it gives up more than it needs to. A relay and an admin who was demoted long ago can now withhold a restored part's messages with a notice and no broken link. That is a known issue. The fix stays for now, since the false alarm needed nobody to lie.
