# A restore or a takeover lost what still survived elsewhere

**Found by.** The authors, and an independent check by a model.

| What was lost | Where it survived | Fix |
|---|---|---|
| Ties to accounts, staff numbers, new names, service marks, returns, cancelled invitations, labels and push subscriptions | In a server's copy that had branched | Only signatures were believed, and these have none. Each record now has a serial and the authority's MAC. A branch is replayed in order, and on each matter the later record stands |
| Open calls on a role, and armed wakings | In the old authority's folder | The standby copies them every second. They stay out of the directory, which would tell the relay when something urgent is sent |
| A device that was enrolled after the backup, with its keys, its unsent messages and the entries that it could hand back | On the device | `enroll --again`, or opening a new link in that browser, lists the same certificate again |

**Rejected.** Letting such a device list itself would let in a lost phone that no operator can find in the list to revoke. Taking invitations back could make one work twice.

**Tests.** `SalvageTest`, `TakeoverWakingTest` and `RestoredAuthorityTest`.

**Cost.** About 30 bytes for each record of the directory, and a request a second from the standby.

**Left.** If every copy of the directory is lost, ties and staff numbers from after the backup survive nowhere: the next sign-in and `sync` make them again. So must a spare key be.
A call from the old authority's last second, or one that is open when it is restored without a standby, goes on only through a member's running device.
