# A year's rota failed with a word about frames

**Found by** an independent check by a model. Nothing said to split the file.

**Cause.** All its roles go in one request.

**Fix.** It is refused before it is sent, with the limit and the remedy. Sending it in parts would end "all or none".

**Test.** `TimetableTest`.
