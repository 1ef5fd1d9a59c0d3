# A kept file was offered once, and any refusal lost it

**Found by.** An independent check by a model, on real processes.

**How it showed.** The restored nodes were short of room, or the sender had left the ward. The file never came back, although her device had it and stayed online.

**Cause.** The hand-back ignored the relay's answers, and noted itself as done. A shard took chunks only from members.

**Fix.** A conversation in which anything is refused goes on a stored list, and is tried again: after 2 s, doubling to ten minutes, and whenever the device connects or hears from the authority. That covers entries, orders, keys and files. A closed shard takes chunks from former members, and does not count them against the limit on uncited ones.

**Test.** `HandBackTest.aFileThatWasRefusedIsOfferedAgainEvenAfterARestart` and `aFileGoesBackThoughItsSenderHasLeft`.

**Cost.** What can never go back, such as a file of a conversation whose start nobody has, is offered for ever at that pace.
