# A witness that reached no owner kept its devices

**Found by** an independent check by a model.

**How it showed.** One site lost its lines to the other two, while devices still reached all three. For the users of its witness, no removal was done and no ward confirmed.

**Cause.** The witness went on sending bulletins, and a device leaves only a silent one.

**Fix.** A witness that lacks some owners and reaches no majority hangs up on each device, which then dials the next (`ShortStays`).
It does not refuse them, since it cannot tell this from the others' death, and may be the last that can expose a fork. A device that comes back stays twice as long each time.
An independent check by a model showed that each new command looks like such a return, so removals soon waited again. A device that asks for an owner in vain now stays only 4 s.

**Cost.** While most witnesses are dead, the rest have each device reconnect every two minutes, and more often at first.

**Test.** `TwoOwnersTest.aWitnessThatIsCutOffFromBothOwnersSendsItsDevicesToThem`.
