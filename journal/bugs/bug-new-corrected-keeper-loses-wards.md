# A keeper who was named by mistake cost the wards whose staff had left

**Found by** an independent check by a model. The operator named a keeper who had no device, and then another. The second never got a key.

**Cause.** The old keeper, a ward's last member, gave way at once, which left a member who could seat nobody. And it owed its keys only to the keeper that its own chain named, and forgot the debt when the authority named another.
The same lost the keys if it slept through its successor's tenure, or if the successor lost its device.

**Fix.** A last member gives way only to a keeper who has a device. A former keeper gives its keys once under each later policy that covers the conversation (`Safekeeping.heedPolicy`).

**Wrong guess.** That only a device with keys has anything to do. A last keeper without any must still seat the next.

**Test.** Four tests of keepers in `LostPhonesTest`. Three failed before the fix, and the fourth guards the new wait.

**Cost.** Each former keeper's device makes one grant for each conversation under each new policy. Its chain ends at its removal, so it asks the relay whether the keeper has been seated. (It first just sent the keys, and the simulation caught one leaving for a keeper who never was.) In a part from before a restore it gives only to the keeper that replaced it. A lying relay could
so let the keeper whom the authority names read what the last one could, before members see the new name. A ward whose staff have all left may wait up to 15 minutes after a late keeper enrols.

**Left.** If a ward's only member is a former keeper whose devices have all been revoked, nobody seats the next until one is enrolled for them (`LostPhonesTest`, expected to fail).
Only a member's device can sign an entry. Letting a keeper seat itself would be a new rule for every verifier, and would bring it no key.
