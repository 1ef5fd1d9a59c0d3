# A relay that hid a hold made devices erase their copies

**Found by.** A model that reviewed erasure on devices.

**Cause.** A device erased on the relay's word that it lacked nothing.

**Fix.** Just before erasing, it asks the witness about every part. It keeps its copies if there is no answer, a hold that it lacks, or a successor that it has not been shown, and tries again the next day.

**Test.** `HoldsAfterRestoreTest.aDeviceErasesNoCopyWhileTheWitnessCannotSayThatThereIsNoHold`.

**Cost.** Devices erase nothing while the witness is down. A relay and a witness that both lie can still bring it about.
