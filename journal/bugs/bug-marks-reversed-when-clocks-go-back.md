# A laboratory's marks were reversed when the clocks went back

A final report at 01:50 summer time was followed by one at 01:10 winter time, neither with an offset. The times were compared as text, so the stale report got the grey mark, which called the new one "earlier".

A mark now says "earlier" only if the other report also arrived first. It carries that fact, since an extract states later marks in the same form.
Arrival alone would still be wrong if the two overtook each other. So times with no offset tie if both are before 04:00 or both in one hour from 21:00, which covers every zone in the JDK's tables. The first guess was 23:00, and missed Easter Island.
The listener's own zone was not used, since it need not be the laboratory's. The price is two red marks on such a night's reports, and on a report that was held up.

Tests: `AnnotationsTest`.
