# The page named the wrong patient, or lost a message in silence

**Found by** models that used the page in Chromium as new users. Each row has a test that was seen to fail.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An urgent banner named the conversation's patient, and not the message's | It printed the title | Banners give the bare name, and the message's own patient. The list says when a long message is about another, and names a draft's | `PagerScreensTest` |
| A withdrawn photo's patient stayed in a reply, and in search | A reply's copy of the patient looked like one that its author had typed | The reply names where it came from. Readers drop it once that is withdrawn, and say so | `InheritedPatientTest`, `PagerScreensTest` |
| "Sending…" showed for a message that a reload lost | The tab said so before the device had it | It says "Not stored yet", and notes the send's id in the browser. The next page asks the device about that id | `OutboxTest` |
| Nobody was asked to replace a retired phrase | One offer counted a retired key as a spare, and nothing else asked | The device gives a notice, until there is a new key | `SpareKeyScreensTest` |

**Not chosen.** Readers could drop any reply's patient that equals a withdrawn message's, which needs no new extension and would cover old replies. But then one person's withdrawal takes a patient that another had typed on an order.
The tab could keep the words of a send as well, but browsers store those unencrypted. What comes back may be a draft that stops in the middle of a dose, so it can be edited, and not sent as it is.

**Left.** Replies from 0.6.0 keep their patient. So may a further file of a reply, if it lands after the withdrawal, for a reader who begins after that.
