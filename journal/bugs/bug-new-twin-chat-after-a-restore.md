# A new device started a second chat after a restore

**Found by.** A model that read the code. The simulator then showed it.

**Cause.** A device with no key does not list a chat. It founds one, and the shard that holds the first names that instead. After a restore that shard is closed, so the founding went to another.

**Fix.** The device first looks among its locked conversations for one with just those two members and no sealed title.

**Test.** `TitleAfterRestoreTest.aNewDeviceWithNoKeyStartsNoTwinOfARestoredChat`, seen to fail.

**Cost.** None.
