# A refused `--shared` command left the hospital account open

**Found by** the authors, looking elsewhere for [the page's mistake](bug-shared-pc-leaves-an-account-open.md).

**How it showed.** Someone whom the provider let in, and Chainmail refused, stayed signed in to the provider in the shared PC's browser.

**Cause.** `FrontDoor` sent the browser on to the sign-out only after a success.

**Fix.** It does so whenever the provider gave a code. With no session to name, the provider asks first. If the authority cannot give the address, the error says that the account is still open.

**Test.** The end of `SignInIT.aClinicianJoinsLosesHerPhoneWorksAtAWardPcAndIsWoken`, at a real Keycloak. It failed first.
