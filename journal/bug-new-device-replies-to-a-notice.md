# A new device replied to all the readers of a notice

**Found by** an independent check by a model. It had yet to fetch the channel.

**Cause.** A channel was told by its stored title, and only when the send was queued.

**Fix.** The same rule is applied with the [stored conditions](bug-order-lands-under-the-next-patient.md).

**Test.** `ConditionsTest.aReplyIsRefusedOnceTheDeviceSeesThatItIsAChannelOfNotices`.
