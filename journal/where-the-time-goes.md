# Where the time goes at full size

## The question

On 63 machines, 0.6.0 delivers the hospital's peak in 71 ms at the median and 1,119 at p99, against a computed limit of 35 and about 80. Which stages and
which machines make that tail, how much of it is the generator's, and how much would bare probes suffer on the same hosts? One machine holds only a
quarter of the hospital, and has neither hops nor uneven hosts, so only many machines can say.
