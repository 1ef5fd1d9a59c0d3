# Other sites' cookies locked a browser out

**Found by** an independent check by a model, from a public report about another product. With over 8 KB of cookies on the hospital's domain, the page said "No connection" for good.

**Cause.** Netty's default limit on a request's headers, at the WebSocket's upgrade and at the page's server. nginx has the same default.

**Fix.** `Transport.browserCodec` takes 64 KiB. The sample nginx configuration does too, and passes no cookie on.

**Test.** `CookiesTest`, with 36 KB in Chromium.

**Cost.** A stranger's unfinished request can hold 64 KiB in place of 8. Their number is bounded already.
