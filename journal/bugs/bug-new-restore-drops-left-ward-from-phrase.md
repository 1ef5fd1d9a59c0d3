# A restore took a left ward out of a recovery phrase

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone made her phrase after the backup. After the restore her phone gave the phrase its keys again, but not those of a ward that she had left. She then lost the phone.

**Cause.** Devices stocked no restored part of which their user was no member, so that a newcomer's keys would not be wrapped there. That caught former members too.

**Fix.** Only a part that the user reads through a later seat is left out.

**Test.** `LostPhonesTest.soDoesItIfItsUserHasLeftTheWard`.

**Cost.** None.
