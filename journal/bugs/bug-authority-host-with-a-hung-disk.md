# A host of the authority whose disk hung kept its callers

**Found by** an independent check by a model.

**How it showed.** Another host had taken the lead, but whoever dialled the old leader first could neither invite nor revoke.

**Cause.** As in [the other servers](bug-hung-disk-looked-healthy.md): it still answered pings, and the thread that would have ended its term waited for the disk.

**Fix.** While its disk hangs it drops its callers and refuses new ones, which then try the next host.

**Cost.** A lone authority refuses even questions that need no disk meanwhile.

**Test.** `AuthorityHostsTest`, whose faults now include a hung disk.
