# Closed phones were not woken after a takeover

**Found by.** An independent check by a model, as a lead. Another showed it on real processes.

**How it showed.** A standby or a restored authority had no push subscriptions, and a phone gives its own again only when the page
is opened.

**Cause.** They were kept only in the authority's folder, beside the directory.

**Fix.** The directory keeps a copy of each, sealed under the authority's key, and the authority takes them up as it starts.

**Test.** `TakeoverWakingTest`.

**Cost.** About 500 bytes of directory for each subscription, 100 times for a device at most. Subscribing needs a server that
follows the authority.
