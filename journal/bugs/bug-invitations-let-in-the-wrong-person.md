# Invitations let in a disabled account, and a namesake

**Found by** a model that ran Keycloak as a hospital would. The second was a known issue.

| How it showed | Fix | Test, seen to fail |
|---|---|---|
| A row from `sync` enrolled a device for someone whom the provider had disabled | Where there is a provider, `sync` invites nobody. A first sign-in cancels earlier invitations, such as those from before the provider was set up | `ListSlipsTest`, `ProviderTest` |
| `invite jsmith`, meant for a newcomer, opened a colleague's chats | A known login needs `--same-person` or its staff number, with a name or without | `ListSlipsTest`, `NamesakeTest` |

The authority cannot ask the provider whether an account is disabled: OpenID Connect says so only at a sign-in. Cancelling at the first sign-in is not enough by itself, since someone may never sign in. To refuse every invitation would shut out services, locums and a restore's repairs. So one that an operator asks for by name or list still works, for its seven days.

The second [was left open before](bug-idle-option-skips-the-namesake-check.md), because a further device is asked for in the same words. Scripts that do so must now add the option. `enroll USER --dir`, which makes the device on the operator's own machine, is unchanged.
