# A thief's forgery broke a chain for good

**Found by** the authors, who listed it as a limit.

**How it showed.** A thief with the authority's key and a member's device posted a forged revocation, departure or policy through an honest relay. Once the key was replaced, a device that had been away found a broken link there, and read nothing more.

**Cause.** Nodes checked only the signature, but only what the directory lists outlasts the key.

**Fix.** A node that is following the authority turns away, for now, a run that quotes a revocation or a decree whose bytes its directory lacks (`QuotedWords`). An honest device that is merely ahead of the node tries again.

| Rejected on paper | |
|---|---|
| Let the old key's words stand in a chain | A forged policy would seat its keeper for ever, and a lying relay could add one after the key was replaced |
| Have the node hand the word to the authority | A forgery in one ward would then count in all |
| Refuse also while cut off from the authority | One cut link would stop every ward that had a revocation to record |

**What failed.** An honest device that had believed a forged list went on repeating the refused run after it had forgotten that list, and its sends never left. `Flight` now gives such a run up after four tries, and the next is drafted afresh.

**Test.** `SuccessionTest`.

**Cost.** A node keeps the id of every rota and policy. After a restore of every copy of the directory, a ward that has a lost revocation to record waits until a device has handed that back.

**Left.** A node that lies or is cut off (`norDoesOneThatIsCutOffFromTheAuthority`, expected to fail). Restore notices, marks of services and the certificate in a repeated removal are not checked: devices cannot hand those back, so an honest one could be refused for ever.
