# A site is lost, and comes back

## The questions

With streams, marks and credit in place, what do a site's cut and its heal cost, second by second, and what do the slowest deliveries wait for in each?
One machine cannot answer: it has no sockets for 66,000 connected devices and their spares beside a generator that keeps up, and it loses no packets.
A ninth of the health system on 30 machines has the load of the whole on each, so that goes first. A third then shows what the size of the mesh adds.
