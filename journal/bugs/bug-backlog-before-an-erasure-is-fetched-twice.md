# A long backlog before an erasure was fetched twice

**Found by** the authors, who listed it as a limit.

**Cause.** A device that meets an erased body reads ahead for the order. It kept 4 MiB of what it read, and asked for the rest again.

**Fix.** The rest goes into the store (`ScoutedPages`), and is taken in a page to a step. Any verified order to erase clears those pages, so a crash leaves no body behind that is later erased.

**Cost.** That part is written twice, and needs its room twice for a while. Sends still wait for the one download.

**Test.** `LongWaitsTest.andSoIsOneOfOver4MiB`, which had been expected to fail.
