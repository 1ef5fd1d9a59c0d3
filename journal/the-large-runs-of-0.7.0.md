# The large runs of 0.7.0

## The questions

Does the release carry the hospital within twice the limit, plain and as browsers, and what gives first at twice its peak?
[A third of the health system](a-site-lost-and-back.md) got through the loss of a site. Does the whole, and which changes of members are slow? No smaller cluster holds its 1.8 million sockets.
