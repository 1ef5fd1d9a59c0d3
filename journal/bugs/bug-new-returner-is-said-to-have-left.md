# A sender was told that a partner had left, after he had come back

**Found by.** An independent check by a model, on real processes.

**How it showed.** Cleo wrote to Ben while he was a leaver. He returned and answered her. Her next send still said that he had left and would get nothing.

**Cause.** The question that a sender asks is answered with only those who have no device. A chat's partner was then added from the address book, which nothing had corrected.

**Fix.** Whoever was asked about and is not in the answer is noted as having a device (`ColleagueLookups.learnWhoHasADevice`).

**Wrong guess.** It first showed after a restore, and the backup's older listing was blamed. Signing a later one changed nothing, and was taken out again.

**Test.** `ReturnerTest.aSenderIsNoLongerToldThatAPartnerHasLeftOnceHeIsBack`, seen to fail first.

**Cost.** One look in memory for each member, when a sender asks.
