# After every server was restored, devices that knew of a later revocation could not send

**Found by.** An independent check by a model, on real processes.

**How it showed.** Sends waited for a current list of revoked devices for good, under "Healthy". The revocation itself was lost.

**Cause.** A device ignored any head that was shorter than its list, and could never take a list that had branched. It took one of
the same length for its own.

**Fix.** A newer head that lacks what the device holds makes it read that list from the start. It keeps every revocation of both,
and hands the authority those that are lost, with the records policy and the rotas that it holds. The authority appends what it
once signed, and makes the subject of a departure a leaver again. The device relies on the new list only once that holds all that
it knows.

**Test.** `RestoredAuthorityTest`, and `RevocationsTest.whatARestoredAuthorityLostIsHandedBackAndNothingIsForgotten`.

**Cost.** A new request to the authority. If the lists have branched, each device reads the whole list once. A revoked device is
let in until one that knows of its revocation connects. A spare key comes back retired, even if its wraps were to go. [Another entry](bug-new-serials-start-again.md) has the case of
someone who left and returned after the backup.
