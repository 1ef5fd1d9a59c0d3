# Two opposite texts stood unmarked as a series of numbers

**Found by** an independent check by a model. "Benign. Nodes involved: 0 of 12" stood beside "Carcinoma. Nodes involved: 3 of 12". A real series of -2 and 2 was put in doubt.

**Cause.** A colon and digits anywhere made a number, and only the digits were compared.

**Fix.** The value must begin with the number, have the same unit and not be prose. Signs, comparators and decimal commas count.

**Cost.** A series that is sent as prose, or with unusual flags and no range, is put in doubt.

**Test.** `DoubtByDefaultTest.onlyNumbersOfOneUnitMakeASeries`, which failed first.
