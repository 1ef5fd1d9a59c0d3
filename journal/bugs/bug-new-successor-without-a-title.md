# A ward went on from a restore with no title

**Found by.** An independent check by a model, on real processes. The [fix for a stale title](bug-new-old-title-without-its-key.md) caused it.

**How it showed.** An admin whose device lacked the key to the newest title wrote first. The successor had no title for good, and a ward of two became a chat.

**Cause.** A title that a device cannot read is empty there, and the founder copied that.

**Fix.** It founds with a title of one zero byte, which stands for that of the part before. Each device puts the real one in its place once it can read it. Until then the ward is locked there, and is no chat.
So nobody need wait for the key, as plain members had to. `continue` made the same mistake, and now refuses on such a device.

**Tests.** `TitleAfterRestoreTest.theTitleOutlastsAFounderWhoLacksItsKey`, seen to fail, and `anAdminCanGiveAnotherIfTheKeyIsGone`.

**Rejected.** Having admins wait too. An urgent message would have waited for a title whose key may be gone.

**Also found.** A key that came back to a part two restores ago never reached someone who was added since, who could not read its messages. A successor now passes on the late keys of every earlier part (`AddedAfterRestoreTest.sheReadsWhatComesBackLateUnderAKeyThatTheFounderLacked`, whose new case was written after the fix).

**Cost.** Release 0.3.0 takes the zero byte for the title.
