# A half-renewed certificate failed every browser's handshake

**Found by.** An independent check by a model, on real processes.

**How it showed.** The certificate was replaced before its key. Nothing was logged.

**Cause.** Nothing checked that the key belongs to the certificate.

**Fix.** A pair is used only once it has completed a handshake in memory. Until then the earlier pair is served, with a warning,
and a start is refused.

**Test.** `BrowserConnectionTest.aCertificateIsNotServedUntilItsKeyHasBeenRenewedToo`.

**Cost.** One handshake for each renewal.
