# Everyone reconnects

**The question.** When nine devices in ten return within a second, are all back in 60 s, and do the others keep a p99 of 500 ms? The queues that matter grow with shards times gateways, and one machine holds neither that many servers nor their sockets.
A third of the health system is the smallest size at which a cut showed such a queue.
