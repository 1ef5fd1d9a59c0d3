# Another command's send to a dead shard stalled a whole pipe

**Found by** a review of the code by a model, and then shown on real processes.

**How it showed.** A pipe's order with an expiry of a day waited behind a file. Its shard had no majority, and another command left a STOP pending there. An urgent message to a healthy ward, next in the pipe, had not gone after three minutes.

**Cause.** [To be marked](bug-pipe-request-counts-from-its-turn.md), the order must know the index of the STOP. It waited for that until it expired, on the thread that serves every request.

**Fix.** Once the later words have been pending for `--wait`, the order ends in an error if it holds up a request with another address, the end of the input, or a full queue. Otherwise it waits as before, so that a feed to one ward rides out an outage. `send --feed --file` gives up after `--wait` too.

**Cost.** Such an order must be sent again. Its id is not used up.

**Test.** `PipeInAnOutageIT`, which failed first.
