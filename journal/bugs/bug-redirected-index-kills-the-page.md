# A redirected index.html killed the page

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** Behind a web server that redirects `/index.html` to `/`, the second visit gave the browser's error page. `page check` called the file missing.

**Cause.** The service worker kept the response with its mark of a redirect, and a browser refuses that for a navigation.

**Fix.** It answers with a copy, which has no mark. The digest was checked when it was kept. `page check` allows that one redirect, and names any other.

**Test.** `ReleasesTest`, `SiteTest`.
