# The laboratory listener keeps its old certificate

**Seen.** After a renewal in place, `hl7` went on serving the old certificate, and the laboratory was shut out once that expired.

**Cause.** It built one TLS context at the start. Servers use `PublicTls`, which reads its files again, but the listener used that only to check the pair.

**Fix.** The listener serves through `PublicTls`, which now also watches a file of clients' certificates. It keeps TLS 1.2, which interface engines need.

**Test.** `Hl7IT.renewedCertificatesAreUsedWithNoRestart` renews the listener's and the sender's.
