# A device that was off while the nodes were replaced never connected again

**Found by.** An independent check by a model, on real processes.

**How it showed.** It dialled only dead addresses, although it knew the authority.

**Cause.** It had only the last node's list, and the one from its enrolment.

**Fix.** A device that reaches no node asks the authority where new devices are sent: at once if it has just been opened, and
otherwise after 10 to 20 minutes, so that an outage sends no crowd there.

**Test.** `StrandedDeviceTest`.

**Cost.** A new request to the authority. `relays` in `authority.toml` must be kept current.
