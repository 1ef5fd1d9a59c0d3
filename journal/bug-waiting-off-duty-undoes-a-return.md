# A pipe's `off_duty` that waited undoes a later return to duty

**Found by** a model that looked for [the mistake in `members`](bug-waiting-members-undid-a-later-change.md) elsewhere, on real processes.

**How it showed.** An `off_duty` waited behind a file, while its user ran `duty --on`. She ended up off duty. Urgent messages still call her.

**Cause.** The request goes to the authority at its turn, and does not say which record it replaces. By reading, `on_duty`, `mute` and `unmute` are the same.

**Not fixed, and no fix was tried.** The record on the device may be old as the line is read, so a comparison with it would give [false errors](bug-tag-refused-on-a-device-that-was-behind.md). The request should carry the serial that it replaces, which changes the protocol.

**Test.** `known-issues/waiting-off-duty-undoes-a-return.py`.
