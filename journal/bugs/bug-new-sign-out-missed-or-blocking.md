# A sign-out at the provider was missed, or blocked the PC

**Found by.** An independent check by a model, on real processes.

**How it showed.** If the provider was down, its session stayed open with no word. After someone with a token of 10 KB, nobody could sign in at that PC.

**Cause.** The page forgot the session as it left for the provider, and never forgot it if the authority refused it. A guest's frame holds 8 KiB.

**Fix.** The session is kept until the provider sends the tab back with the request's `state`. Until then the PC warns, and a sign-in tries again, three times in all. A token that is long, or that is refused, is left out, and the provider then asks for a confirmation.

**Test.** `SignInScreensTest` has three, with Keycloak, and `ProviderTest` one.

**Not taken.** A larger frame. The token goes on in a URL, and common web servers take 4 or 8 KiB.

**Cost.** A provider that does not return `state` is asked three times, and the warning stays until the next sign-in.
