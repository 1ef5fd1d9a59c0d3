# A pipe's `off_duty` that waited undid a later return to duty

**Found by** a model that looked for [the mistake in `members`](bug-waiting-members-undid-a-later-change.md) elsewhere, on real processes.

**How it showed.** An `off_duty` waited behind a file, while its user ran `duty --on`. She ended up off duty. Urgent messages still call her.

**Cause.** The request goes to the authority at its turn, and does not say which record it replaces. By reading, `on_duty`, `mute` and `unmute` are the same.

**Fix.** The pipe notes the serial of the device's record as it reads the line. At the request's turn, a newer record that this pipe did not make is an error, unless the request would change nothing. All four requests do this.

**Wrong guess.** That only a change of protocol could avoid [false errors](bug-tag-refused-on-a-device-that-was-behind.md) on a device that was behind. Serials are the authority's times, so an old record that comes late is known by its date.

**Cost.** A request that waited is also an error after a change to another conversation's mute, or after one in the two minutes before that the device had not heard of. Clocks may differ by that much.

**Left.** By reading: the device judges by the records that have reached it, so another device's change that is still on its way is replaced, as it is by a command. After a change of the pipe's own has failed, `on_duty` and `unmute` are not checked, lest they be refused because it landed late.

**Tests.** In `HeldUpIT`, `goingOffDutyDoesNotUndo…` and `aMuteDoesNotUndo…`, which failed first. They replace the script in the known issues. `changesOfDutyThatWaited…` guards against false errors.
