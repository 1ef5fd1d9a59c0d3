# `seat_wards.py` left people in a ward, or took a name for a ward

**Found by.** An independent check by a model, on real processes.

**How it showed.** A login with a curly apostrophe was seated and never removed. Someone whose seat a restore had lost was forgotten, seated again by the device, and then kept as if added by hand. An unquoted comma in a name removed its bearer and founded a ward "MD".

**Cause.** The script spelt logins otherwise than Chainmail does, forgot whoever was not a member just then, and ignored cells beyond the headings.

**Fix.** It spells logins as Chainmail does, and refuses a row with too many cells. In a restored ward it forgets a dropped login only once it has removed it.

**Test.** `SeatingIT.theExampleKnowsACurlyApostropheAndRefusesAShiftedRow`. The restore was checked on real processes only.

**Cost.** In a restored ward, someone whom the list dropped while they were out is removed once if an admin adds them by hand. A lost seat that is given again stands until the next run.
