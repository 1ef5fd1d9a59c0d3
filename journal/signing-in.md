# Signing in with the hospital's provider

## The problem

Every device needed an operator's invitation, which nobody can get at night, or 60,000 times a shift.

## Options

| Option | Why not |
|---|---|
| The page gets an ID token and hands it to the authority | A second OpenID client in the page and a third in the command line, CORS at the provider, and a bearer token on a shared PC |
| The provider returns to the authority | It would need a public HTTP endpoint, and anyone could send a colleague a link that enrols the sender's device |
| **The device makes the PKCE verifier and gets the code, and the authority exchanges it** | Taken. One client, Nimbus's. A link sent to a colleague returns the code to that colleague |

The result is an invitation for ten minutes, so enrolment, spare keys and shared PCs have one way to check who is asking. The authority
stores no attempt: `state` is the time and a MAC over it and the verifier.

## Traps

- `prompt=login` is only a parameter in the address bar. With it removed, Keycloak signs in whoever last used the browser without a
  question. The authority therefore compares `auth_time` with the start of the attempt, and a test does just that edit.
- A provider may give an old user name to a newcomer. The first sign-in records a hash of the issuer and subject, once for each user.
- Some providers' codes are longer than the 2 KiB that a guest could send, so that limit is now 8 KiB.
