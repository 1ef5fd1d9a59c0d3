# The whole health system

**The questions.** No one machine holds a million devices and their 1.8 million sockets.

1. Does the whole workload run at all, and what does a message cost beside [a third](a-third-with-a-cut.md)?
2. What does cutting a site off cost there?
