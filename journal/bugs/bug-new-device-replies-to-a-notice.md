# A new device replied to all the readers of a notice

**Found by** an independent check by a model. It had yet to fetch the channel.

**Cause.** A channel was told by its stored title, and only when the send was queued.

**Fix.** The same rule is applied with the [stored conditions](bug-order-lands-under-the-next-patient.md).

**Test.** `ConditionsTest.aReplyIsRefusedOnceTheDeviceSeesThatItIsAChannelOfNotices`.

## With no key at all

Such a device cannot read the title. The nonce of a channel's title now starts with a mark, so no format or level is needed. An older channel gets its title again, marked, with its next notice.
Holding back every keyless message under a long title was rejected, since that would also hold up calls. The relay learns which conversations are channels. Test: `WholeAudienceTest`.
