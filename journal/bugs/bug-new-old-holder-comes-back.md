# Someone who was put back on a rota held the role again

**Found by.** An independent check by a model, on real processes.

**How it showed.** A holder came off the rota and was listed again later. With no handover she held the role, and she alone was called.

**Cause.** `Duty` only filtered the newest handover by the present rota.

**Fix.** A rota that lists such a holder or backup again says that this handover no longer counts for them. It is in the rota so that
no relay can hold it back alone.

**Tests.** `DecreesTest.someoneWhoIsListedAgainHoldsNothingUntilTheNextHandover`, and a vector.

**Cost.** Such a rota has a new form, which an older release cannot read. Other rotas are unchanged.
