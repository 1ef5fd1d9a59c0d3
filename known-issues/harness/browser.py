"""Chromium, and the network between it and the cluster."""
import fcntl, select, socket, threading

from harness import *


def link_for(user):
    return re.search(r"http://\S+#join=[\w-]+", cm("authority", "invite", user, "--same-person", "--qr").text)[0]


def through(port):
    return f"--proxy-server=socks5://127.0.0.1:{port}", "--proxy-bypass-list=<-loopback>"


def phrase_of(user):
    made = dev(user, "spare-key", "--json").rows[0]
    words = next(v for v in made.values() if isinstance(v, list) or len(str(v).split()) >= 12)
    return " ".join(words) if isinstance(words, list) else words


def page_address():
    return link_for("zed").split("#")[0]


class Line:
    """One network link that several connections share. It loses nothing, and takes turns among them."""

    def __init__(self, kbits=None):
        self.kbits, self.cut, self.free, self.lock = kbits, False, {}, threading.Lock()
        self.bytes, self.dials, self.open = {"up": 0, "down": 0}, 0, set()

    def listen(self, port, target=None):
        """Forwards to a port of this cluster: `target`, or the one that a SOCKS 5 client names."""
        server = socket.create_server(("127.0.0.1", port))
        def accept():
            while True:
                threading.Thread(target=self.serve, args=(server.accept()[0], target), daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()
        return self

    def serve(self, near, target):
        try:
            socks = target is None
            if socks:
                near.recv(300), near.sendall(b"\5\0")
                request = near.recv(300)
                target = int.from_bytes(request[-2:], "big")
            if self.cut or not PORT <= target < PORT + 100:
                return near.close()
            far = socket.create_connection(("127.0.0.1", target))
            if socks:
                near.sendall(b"\5\0\0\1" + bytes(6))
        except OSError:
            return near.close()
        self.dials += 1
        self.open |= {near, far}
        threading.Thread(target=self.carry, args=(near, far, "up"), daemon=True).start()
        self.carry(far, near, "down")

    def carry(self, source, sink, way):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(max(1400, self.kbits) if self.kbits else 65536):
                with self.lock:
                    now = time.time()
                    due = max(self.free.get(way, 0), now - 0.005) + (len(data) / 125 / self.kbits if self.kbits else 0)
                    self.free[way] = due
                    self.bytes[way] += len(data)
                time.sleep(max(0, due - now))
                sink.sendall(data)
        except OSError:
            pass
        self.drop(source, sink)

    def drop(self, *ends):
        for end in ends or list(self.open):
            self.open.discard(end)
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Browser:
    """Headless Chromium, driven through its DevTools pipe."""

    def __init__(self, *flags, profile="profile"):
        (theirs_in, self.out), (self.inp, theirs_out) = os.pipe(), os.pipe()
        def wire():
            ends = [fcntl.fcntl(end, fcntl.F_DUPFD, 20) for end in (theirs_in, theirs_out)]
            os.dup2(ends[0], 3), os.dup2(ends[1], 4)
        self.process = spawn(shutil.which("chromium") or "chromium-browser", "--headless",
                             *["--no-sandbox"] * (os.geteuid() == 0), "--disable-gpu",
                             "--no-first-run", "--disable-background-networking", "--disable-component-update",
                             "--remote-debugging-pipe", "--window-size=1200,900", f"--user-data-dir={W / profile}",
                             *flags, "about:blank", preexec_fn=wire, close_fds=False, env={**os.environ, "TMPDIR": str(W)})
        os.close(theirs_in), os.close(theirs_out)
        self.number, self.pending, self.tab = 0, b"", {}
        target = self.call("Target.createTarget", url="about:blank")["targetId"]
        self.tab = {"sessionId": self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}

    def call(self, method, **params):
        self.number += 1
        os.write(self.out, json.dumps({"id": self.number, "method": method, "params": params, **self.tab}).encode() + b"\0")
        while True:
            while b"\0" not in self.pending:
                more = select.select([self.inp], [], [], 60)[0] and os.read(self.inp, 1 << 20)
                assert more, "the browser does not answer"
                self.pending += more
            reply, self.pending = self.pending.split(b"\0", 1)
            if (reply := json.loads(reply)).get("id") == self.number:
                return reply.get("result", {})

    def js(self, code):
        return self.call("Runtime.evaluate", expression=code, awaitPromise=True, returnByValue=True,
                         userGesture=True).get("result", {}).get("value")

    def text(self):
        return self.js("document.body?.innerText") or ""

    def press(self, words):
        return self.js("(b => (b?.click(), !!b))([...document.querySelectorAll('button, a')]"
                       f".find(b => !b.disabled && b.innerText.includes({json.dumps(words)})))")

    def join(self, link, seconds=90):
        self.call("Page.navigate", url=link)
        return until(lambda: self.press("Join on this device"), seconds) and until(
            lambda: self.js("!!document.querySelector('nav')"), seconds)

    def enter(self, title):
        return until(lambda: self.press(title) and self.js("!!document.querySelector('textarea')"), 90)

    def write(self, words):
        self.js("document.querySelector('textarea').focus()")
        self.call("Input.insertText", text=words)
        for kind in ("rawKeyDown", "keyUp"):
            self.call("Input.dispatchKeyEvent", type=kind, key="Enter", windowsVirtualKeyCode=13)


class Page(Browser):
    def shows(self, words, seconds=90):
        return until(lambda: words in self.text(), seconds)

    def type(self, words):
        self.call("Input.insertText", text=words)

    def key(self, key="Enter", code=13):
        for kind in ("rawKeyDown", "keyUp"):
            self.call("Input.dispatchKeyEvent", type=kind, key=key, windowsVirtualKeyCode=code)

    def click(self, selector):
        return self.js(f"(b => (b?.click(), !!b))(document.querySelector({json.dumps(selector)}))")

    def of(self, selector):
        return self.js(f"[...document.querySelectorAll({json.dumps(selector)})].map(e => e.innerText).join('\\n')") or ""

    def box(self):
        return self.js("document.querySelector('.composer textarea')?.value")

    def row(self, words):
        """A selector for the last message whose own text holds these words."""
        return self.js(f"""(r => r && (r.id ||= 'r' + Math.random().toString(36).slice(2), '#' + r.id))([...document.querySelectorAll('.timeline article')]
            .findLast(a => a.querySelector('.text')?.innerText.includes({json.dumps(words)})))""")

    def attach(self, *paths, selector=".composer input[type=file]"):
        found = self.call("Runtime.evaluate", expression=f"document.querySelector({json.dumps(selector)})")["result"]
        self.call("DOM.setFileInputFiles", files=[str(p) for p in paths], objectId=found["objectId"])

    def new_tab(self, url):
        self.tab = {}
        target = self.call("Target.createTarget", url=url)["targetId"]
        self.tab = {"sessionId": self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}
        return self.tab

    def sign_in(self, phrase, address=None):
        """At a shared PC. Without an address, it unlocks."""
        if address:
            self.call("Page.navigate", url=address)
            assert until(lambda: self.press("This is a shared computer"), 90), self.text()
        assert until(lambda: self.press("Use my recovery phrase") and self.js("!!document.querySelector('[name=phrase]')"), 90), self.text()
        self.js("document.querySelector('[name=phrase]').focus()")
        self.type(phrase)
        self.js("document.querySelector('[name=phrase]').form.requestSubmit()")
        assert until(lambda: self.js("!!document.querySelector('nav')"), 90), self.text()

    def lock(self):
        assert self.click(".shared-pc button")
        assert self.shows("Chainmail is locked"), self.text()
