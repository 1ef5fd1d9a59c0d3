# A new phrase dropped the conversations that its user had left

**Found by** the author of the fix for lost phrases, by reading. The old phrase opened them, and was deleted once the new one opened the rest.

**Cause.** A shard took no grant from a former member, so such conversations were left out of the comparison.

**Fix.** A former member may grant to her own spare keys. An old phrase stays while the device lacks any key of such a conversation, until `recover` has taken what that phrase holds.

**Test.** `LostPhonesTest.aNewPhraseOpensAWardThatItsUserHasLeft` and `aFirstPhraseOpensAWardThatItsUserHadLeft`.

**Cost.** One more grant for each conversation that was left.
