# A mistaken addition could not be undone while it was pending

**Found by** an independent check by a model. Offline, `add eve` and then `remove eve` said that there was no such member. The addition landed later, and she read everything.

**Cause.** The check for a mistyped name looked only at the chain.

**Fix.** It also counts whom the outbox would seat.

**Test.** `RepeatsIT.aRemovalCanFollowAnAdditionThatIsStillPending`.
