# Just after a restore, a ward's title could be called ambiguous

**Found by.** `RestoreIT`, once, on an overloaded machine.

**How it showed.** `send "Ward 7"` was refused, and listed the old part and a "Ward 7" with no entries and no members.

**Cause.** By reading: the device's own founding of the successor was still on its way. It has the title at once, and is linked to the old part only when its first entry is verified.

**Fix.** A founding that has no chain yet does not count against a restored conversation of the same title.

**Test.** None that shows it every time. `RestoreIT` passes through that moment.

**Cost.** None.
