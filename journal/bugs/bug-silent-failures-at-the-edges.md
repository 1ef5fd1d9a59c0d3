# Three failures that nobody was told of

Each was found by trying a fault from another project's bug reports.

| Fault | Cause | Fix |
|---|---|---|
| A phone behind nginx lost its signal with the page open, and was pushed after 369 s | Only the kernel's timeouts ended a watch, and the proxy's kernel answered those | A watch lapses after 90 s, and a page in use renews it each minute |
| A push service refused every ordinary push | Only pushes that are stored were logged, and no alert read the metric | Ten lines a second at most, and `OrdinaryPushesFailing` |
| The provider's client secret expired, and users were told to try again | Only a provider that did not answer was logged | Every failure at the provider is logged with its description. Only `invalid_grant` says to try again |

Ending a watch after any 90 s without a frame was rejected: pushes put off a device's pings, so a live one can be silent for longer. A shorter `proxy_read_timeout` would mend only our own nginx file, and beats restart it.
A page of 0.6.0 renews only after a message, so during an upgrade it can get a push for a message that it is showing.
