# Below 250 kbit/s a file never arrived

**Found by** a review by a model, and listed as a limit in 0.3.0. A chunk was asked for again and again.

**Cause.** The device allowed a chunk the time that it takes at 1 Mbit/s, doubled at most twice, and a caller gave up after 30 s however much had arrived. A long message
on its way up had the same fault, since the device's pings wait behind it.

**Fix.** Downwards, [pieces](bug-152-backlog-on-a-slow-link.md). Upwards, a gateway that has read only part of a frame says `receiving`, at most five times a second. A caller waits on
while the link is carrying long frames, unless the relay has turned its request away. The guesses about chunks are deleted.

**Tests.** `SlowWifiTest` sends and fetches a file at 128 kbit/s in Chromium. `SlowLinkTest` gives a chunk up to 100 s. It used to model a link that is silent until the chunk is whole,
which no longer exists, and now gives a part each second.

**Cost.** One new frame, which older devices ignore. A server still drops an upload that is slower than about 50 kbit/s (`MeteredDecoder`), and the sender is told.
