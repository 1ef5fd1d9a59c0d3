# Three tests that failed now and then

Each failed once in four full runs of the same code.

| Test | Cause | How we know |
|---|---|---|
| `ComposerTest`, a correction that outlasts a reload | **The page.** While any message was on its way to the device, *Correct* first asked the device for the latest version. Keys pressed meanwhile went into the ordinary draft. Only a correction on its way can change that version, so it now waits for those alone | `aCorrectionBeginsAtOnceThoughAnotherMessageIsStillLeaving` fails without the fix |
| `AdversaryTest`, seed 31 | **The test.** It read the lying relay's chain, added an entry and put the chain back. Alice can open an epoch by herself in between, so the test made a real fork, which she caught. The entry is now added in one step | A pause of 3 s at that place failed it, with her epoch on the chain |
| `SignInScreensTest`, waking a closed phone | Not known, since only the end of that run's output was kept. The suite now repeats each failure's message and place there | Not reproduced. Reading found three races, below |

The service worker handled pushes side by side. Two that came together each missed the other's notification, and Chromium can forget one that is listed while it is being shown. They now take turns.
The test repeated a push until it showed, and counted notifications before the earlier one had closed. It also counted every phone's pushes, though an earlier test's urgent message keeps calling.
