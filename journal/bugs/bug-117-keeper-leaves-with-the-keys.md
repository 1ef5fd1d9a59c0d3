# The keeper left with the only keys

**Found by** an independent check by a model. In a ward whose staff had all left, a new keeper was seated and never got a key.

**Cause.** The entry that seats the new keeper removes the old, and only members could grant. With `keeper --none`, the old keeper also removed itself from a ward that then had nobody.

**Fix.** The keeper who is replaced, and the device that made the change, owe the new keeper their roots until the relay has stored them (`Safekeeping`). A shard takes a grant from a former member only
if it is for the present keeper's devices. A keeper who is the last member stays until another is named.

The test also showed that an idle device could miss a new policy altogether. Its sweep ran between the policy and the revocation of the last one, found nothing due, and counted as done.
It now waits for the list. I first took that for the simulation not pushing policies.

**Not chosen.** Sending the wraps with the entry: a relay could keep them and drop the entry, and the keeper would read unseen.

**Test.** `LostPhonesTest`: the two tests of keepers.

**Cost.** The device that seated the keeper makes one more grant for each epoch. The old keeper's device must come online once, and before the keeper changes again.
