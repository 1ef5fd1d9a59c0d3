# nginx refused our file with longer names

**Found by** an independent check by a model. A domain of 32 characters was enough.

**Cause.** The map's keys outgrew nginx's default bucket.

**Fix.** The file sets a size that fits any host name.

**Test.** `ProxyFileTest`.
