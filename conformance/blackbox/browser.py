"""A browser that is a device, on record as if it were the command line."""

import json
import random
import time
import uuid
from collections import defaultdict

from .calls import ALARM, PENDING, Call, Json, Recorder, fresh_text
from .chromium import Chromium

PAGE_ENTRIES = 500
REREAD_ENTRIES = 5
BEYOND_ANY_HEAD = 10**9
PATIENCE_SECONDS = 180
KILL_CHANCE = 0.01

# Makes the calls to the device's worker that the page makes. Gives null if there is no answer.
CALL = """(async ([path, body, seconds]) => {
  const tab = `tab-${crypto.randomUUID()}`;
  const [inbox, outbox] = [new BroadcastChannel(tab), new BroadcastChannel("to-device")];
  let hellos;
  return navigator.locks.request(tab, () => new Promise((resolve) => {
    const parts = [];
    let called = false;
    const hello = () => called || outbox.postMessage({ kind: "hello", tab });
    inbox.onmessage = async ({ data }) => {
      if (data.kind === "here") {
        if (!called) outbox.postMessage({ kind: "call", tab, id: 1, path,
            method: body ? "POST" : "GET", body: new TextEncoder().encode(body ?? "").buffer });
        return (called = true);
      }
      if (data.kind !== "part" || (parts.length === 0 && data.status !== 200)) return resolve(null);
      parts.push(data.bytes);
      if (data.last) resolve(await new Blob(parts).text());
      else outbox.postMessage({ kind: "more", tab, id: 1 });
    };
    hello();
    hellos = setInterval(hello, 250); // The page is drawn before its worker listens.
    setTimeout(resolve, seconds * 1000, null);
  })).finally(() => (clearInterval(hellos), inbox.close(), outbox.close()));
})"""


class Browser:
    """Reads and sends by turns. Now and then it is killed in mid-send, and sends that again."""

    def __init__(self, recorder: Recorder, command: str, user: str, link: str) -> None:
        self.recorder = recorder
        self.command = command
        self.device = f"{user}-browser"
        self.page = link.split("#")[0]
        self.read_through: dict[str, int] = defaultdict(int)
        self.outcomes: dict[str, tuple[float, Json]] = {}
        self.chromium = Chromium(command, recorder.out / self.device, link)
        self.chromium.wait_for(".button.primary")
        self.chromium.evaluate("document.querySelector('.button.primary').click()")
        self.chromium.wait_for(".sidebar")

    def wait_for(self, conversation: str) -> None:
        while self._call(conversation, "catch-up", {}, PATIENCE_SECONDS) is None:
            time.sleep(0.1)

    def chat(self, conversations: list[str], ends: float) -> None:
        began = time.time()
        feeds = {each: Call(self.device, ["send", each, "-"], began) for each in conversations}
        while time.time() < ends:
            conversation = random.choice(conversations)
            self.read(conversation, wait=0.5)
            self._send(feeds[conversation])
            time.sleep(random.uniform(0, 0.3))
        for conversation, feed in feeds.items():
            texts = [text for _, text in feed.typed]
            while not self.outcomes.keys() >= set(texts) and time.time() < ends + PATIENCE_SECONDS:
                self.read(conversation, wait=1)
                time.sleep(0.1)
            feed.printed = [self.outcomes.get(text, (0, {"outcome": "pending"})) for text in texts]
            self._finish(feed)

    def read(self, conversation: str, wait: float = PATIENCE_SECONDS, whole: bool = False) -> None:
        args = ["read", conversation] if whole else ["read", conversation, "--last"]
        read = Call(self.device, args, time.time())
        if self._call(conversation, "catch-up", {}, wait) is None:
            read.status = PENDING
        end = self._page(conversation, BEYOND_ANY_HEAD, BEYOND_ANY_HEAD)
        head = end["through"]
        first = 0 if whole else max(0, min(head, self.read_through[conversation]) - REREAD_ENTRIES)
        rows = [
            row
            for start in range(first, head + 1, PAGE_ENTRIES)
            for row in self._page(conversation, start, min(head, start + PAGE_ENTRIES - 1))["rows"]
        ]
        for row in rows:
            if row["kind"] == "locked":
                read.status = PENDING
                break
            if row["kind"] != "notice":
                self._show(read, row)
        for unsent in end["detail"]["outgoing"]:
            if unsent["state"] == "refused":
                refusal = {"outcome": "refused", "reason": unsent["reason"]}
                self.outcomes.setdefault(unsent["text"], (time.time(), refusal))
        if end["detail"]["standing"]["state"] in ("broken", "forked"):
            read.status = ALARM
        self._finish(read)

    def restart(self) -> None:
        self.chromium.kill()
        self.chromium = Chromium(self.command, self.recorder.out / self.device, self.page)
        self.chromium.wait_for(".sidebar")

    def _show(self, read: Call, row: Json) -> None:
        place = {"index": row["index"], "hash": row["hash"]}
        words = {"sender": row["sender"]["user"], "text": row["text"], "crossed": "crossed" in row}
        read.printed.append((time.time(), place | words))
        self.outcomes.setdefault(row["text"], (time.time(), {"outcome": "saved", **place}))
        self.read_through[read.args[1]] = row["index"]

    def _send(self, feed: Call) -> None:
        conversation, text = feed.args[1], fresh_text()
        seen = self.read_through[conversation]
        message = {"id": uuid.uuid4().hex, "text": text, "seen": seen, "saw": []}
        feed.typed.append((time.time(), text))
        if random.random() < KILL_CHANCE:
            self._call(conversation, "send", message, random.uniform(0, 0.05))
            self._finish(Call(self.device, ["kill"], time.time(), killed=True))
            self.restart()
        self._must(conversation, "send", message)

    def _page(self, conversation: str, first: int, last: int) -> Json:
        page: Json = json.loads(self._must(conversation, f"page?from={first}&through={last}"))
        return page

    def _must(self, conversation: str, what: str, body: Json | None = None) -> str:
        answer = self._call(conversation, what, body, PATIENCE_SECONDS)
        if answer is None:
            raise RuntimeError(f"{self.device} failed '{what}' in {conversation}")
        return answer

    def _call(self, conversation: str, what: str, body: Json | None, wait: float) -> str | None:
        path = f"conversations/{conversation}/{what}"
        arguments = [path, None if body is None else json.dumps(body), wait]
        answer: str | None = self.chromium.evaluate(f"{CALL}({json.dumps(arguments)})")
        return answer

    def _finish(self, call: Call) -> None:
        call.ended = time.time()
        self.recorder.write(call)
