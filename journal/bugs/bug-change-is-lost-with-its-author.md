# A restore lost an addition or a title whose author had gone

**Found by** the project's own review, and kept as a known issue.

**How it showed.** A doctor added a nurse and renamed the ward. Then he left it, or lost his phone, or left the hospital. Those entries came back after a colleague had founded the successor, and nobody repeated them.

**Cause.** A relay can lengthen a closed part for ever, with the help of any admin that it once had. So a lost grant counted only from a present admin's good device. That also shut out grants which are provably older than their author's going.

**Fix.** No format changes.

| The author | What dates the grant |
|---|---|
| Left by an entry that was lost too | Its repeat in the successor holds that entry, whose hash covers the grant. Until then she was an admin there (`GoneAuthor`) |
| Had the device revoked | The revocation's dating, as for any entry. A newcomer's presumption does not count |
| Left the hospital | The same, if nothing but that unseated her |

None of this holds if a witness shows that she had been dismissed.

**Tests.** `GoneAuthorTest`, of which five cases were seen to fail. One in `FoundAfterRestoresTest` had used this bug to leave a member out, and now has the author dismissed.

**Left.** An author who was dismissed in the successor, or left there, before her change came back. Her honest entry and one that she signs afterwards are the same bytes.
Only a witness's unsigned word could date it, and a witness could then help to add a reader. The admins are told of the addition, though not of the title.

**Narrowed.** The bytes are the same, but a device that held them before the restore knows which they are. Each device now notes when it last verified a change of members or of the title while the shard was open (`ChangeSeen`).
If that was before the restore's notice, and the change is within the length that a witness recorded, an admin's device repeats it on her own authority.

The first version went by the device alone. But a slow clock and a relay that hid the restore would then have passed a forgery. Now that takes a lying witness as well. It costs one small write for each such change.

`orIfAnAdminWhoKnewNothingOfThemDismissedHim` now has witnesses that are a week old. Two tests are expected to fail: its old form, with young witnesses, and one in which only a plain member saw the changes.
