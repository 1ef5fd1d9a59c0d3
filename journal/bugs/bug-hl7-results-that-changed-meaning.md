# Laboratory results that changed their meaning

A model that had not written `hl7` found four cases, three of them on real processes.

| Case | Cause | Now |
|---|---|---|
| Correcting one of two glucose results dropped the other, which was critical | A code was taken to name one result | A result replaces only as many as share its code. Otherwise all stay, with a warning |
| "Now final" (OBX-11 `U`) replaced the value with none | The status was not known | It replaces nothing |
| A result that could not be obtained (`X`) was shown as critical | Likewise | It is marked, and not urgent |
| A preliminary report after its final one looked like the last word | Only the opposite order was handled | It says that the final came earlier |

**Test:** `Hl7MessageTest`.
