# A device that lacked a key went by the old title

**Found by.** An independent check by a model, on real processes.

**How it showed.** A phone was recovered with a retired phrase while no colleague was online. `send "Bed 4"` was saved in a conversation that had been renamed for another patient.

**Cause.** A device that could not open the newest title showed the first one as if it were current.

**Fix.** Such a conversation has no title on that device until the key comes, so nothing finds it by name.

**Test.** `PartialKnowledgeIT.aPhoneWithOnlyTheOlderKeyTrustsNeitherTheOldTitleNorTheOldDose`.

**What was weighed, or went wrong.** Two earlier fixes checked the title on the way to a send. Each left a path that trusted the title itself.

**Cost.** The page lists it as "Locked conversation" meanwhile.
