# A browser on a slow link never caught up

**Found by** an independent check by a model. At 1 Mbit/s, a browser that was 600 notes behind redialled for ever, and the urgent message behind them never came.

**Cause.** A read's answer is one frame of up to 1 MiB, and a browser hears nothing of a WebSocket message until it is whole. The device allowed time only for chunks of files,
so after 0.6 s it took the node for dead, moved to another and asked again.

**Fix.** The device is told that bytes are arriving, whatever they are, and no longer guesses from what it has asked for.

- A server cuts a browser's frames into messages of 4 KiB (`Pieces`). Each counts as a sign of life, on the links to the relay, the witness and the authority.
- TLS and proxies hand over up to 16 KiB at a time, so in the middle of a frame the device allows 3 s.
- The first 16 KiB can still pass for silence. A device that leaves a silent node while somebody waits therefore doubles its patience for 30 s, as after a false alarm.

Longer time limits alone would have ended too, but only after throwing away megabytes, and would have slowed every failover.

**Test.** `SlowWifiTest`, in Chromium, at 1 Mbit/s and at 128 kbit/s.

**Cost.** The browser's protocol changes: a page of 0.3.0 cannot read a frame of over 4 KiB from a new server, and must be reloaded. A node that freezes in the middle of a frame is left 3 s later.
A second frozen node within 30 s is left 0.4 s later.
