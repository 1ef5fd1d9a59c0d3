# A new holder was not let in to a call whose sender was online

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bot called a role and stayed online. Someone who then joined the rota and took the role was still outside after 100 s.

**Cause.** The sweep over idle conversations did not count a new rota as news.

**Fix.** `RotaSweep` goes through the conversations with a role when its rota is replaced, the newest first and without a pause. It is
done only once each change has landed.

**Test.** `OnCallTest.anIdleSenderLetsANewcomerIn`.

**Cost.** A new rota puts up to three entries into every conversation with that role.
