# Timetables were not backed up

A role's shifts were among the authority's notes, which neither the nodes nor the continuous backup hold. After the loss of the authority's disks, a role stayed with its last holder, and nothing said so.

We could have sent the notes to the bucket too. Putting timetables in the directory needed no new path: every node copies them before the import is confirmed, and hands them back after a restore.
The price is that nodes can read them, and about 35 bytes a shift whenever a role's timetable changes (computed).

Mutes and time off duty stay notes. They change too often for the directory, and an old copy could silence a phone, where a lost one only lets it sound.
