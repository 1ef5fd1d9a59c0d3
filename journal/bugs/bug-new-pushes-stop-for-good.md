# Pushes stopped for good

**Found by.** An independent check by a model, on real processes.

**How it showed.** No push went over a connection that a firewall had forgotten, behind a proxy, or after a `Retry-After` that was a date. In the first case nothing was logged.

**Cause.** Each was a default of Java's client, or a form of HTTP, that the sender had not allowed for. A phone that people kept asking for was never given up, and the log waited for that.

**Fix.** A timeout replaces the client (`PushConnections`). `WebProxy` reads `HTTPS_PROXY` for the whole process. A date counts from the service's own `Date`. Nine failures in a row, or a rest of over a minute, are logged and alerted.

**Test.** `PushSenderTest`, `PushQueueTest` and `OutboundProxyTest`.

**Also found,** by a new assertion: the encryption library gives a record size of 23 for a record of 23 bytes, and RFC 8291 asks for a greater one. The sender now writes 4096 there.

**Not taken.** A client for each host. Two services have hosts without number, and each client has a thread.
