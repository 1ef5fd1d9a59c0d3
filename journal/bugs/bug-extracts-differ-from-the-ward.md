# An extract gave the wrong patient or file, and hid a withdrawal

**Found by** an independent check by a model.

**How it showed.** A doctor put a patient or a drug chart right at her desk, and then corrected the words on a phone that had only the first version. The ward read the new words with the new patient and chart.
`audit` named the old patient if the desk's version lay outside the dates, and always saved the old chart. A message that was withdrawn after the dates was called only corrected.

**Cause.** A version is completed from the others of its line. An extract said only what replaced a message, and took the file that the entry itself names.

**Fix.** The exporter states what the range cannot show: withdrawals, completed versions, and that it lacked entries. Its words stay proved. Including the other versions instead would disclose messages of other dates.

**Cost.** Such an extract has version 7, which 0.5.0 refuses by name. Any other keeps version 5.

**Test.** `RecordsAgreeTest` draws wards of corrections from two devices, and holds transcripts, exports and an extract from each message against `read`, through `audit` and through the Python verifier. It holds the page's rows against `read` too.
