# A zone in a rota's time was ignored

**Found by** an independent check by a model. "07:00 UTC" became 07:00 in London.

**Cause.** Only an offset was looked for.

**Fix.** A zone counts. An abbreviation that may mean several is refused.

**Test.** `RotaListTest`.
