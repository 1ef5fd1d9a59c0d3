# A group that had shrunk to two kept its leaver, and a returner could not be added

**Found by.** An independent check by a model, on real processes.

**How it showed.** The admin of an untitled group, which had shrunk to two, left the hospital. She stayed its admin, and there was no heir. Elsewhere, adding someone who had left and returned was at times refused as "meant for a member who has since been removed".

**Cause.** Any untitled conversation of two put departures off, as only a one-to-one chat should. And a seat for someone whose departure the ward had yet to record was taken for a change of rights, which the departure then overtook.

**Fix.** A conversation that was ever a ward acts on departures. A seat for someone whom the ward is about to drop is an addition (`Seats.asMeant`). If a command only copied their rights from before the departure, the seat is a plain one.

**Test.** `LeaversAndHeirsTest`. The heir, the plain seat and the admin's seat each failed first. The cases of a former admin were not run before the fix.

**Cost.** Such a group drops a returner whose departure it had put off, as any ward does.
