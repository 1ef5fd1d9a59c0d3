"""At a shared PC Ada reads two messages a second apart, and presses Lock. CONTROL=1: she waits 8 s before locking."""
from harness.browser import *

up("--nodes", 1)
phrase = phrase_of("ada")
ward = new_ward("ada", "ben")
ben = Pipe("ben")
pc = Page()
pc.sign_in(phrase, page_address())
assert pc.enter("Ward 7")
time.sleep(7)
for words in ("one thing", "and another"):
    ben.ask(op="send", conversation=ward, text=words)
    assert until(lambda: words in pc.of(".timeline"), 90)
    time.sleep(1.2)
time.sleep(8 if CONTROL else 0)
pc.lock()
pc.sign_in(phrase)
assert pc.shows("and another")
verdict(until(lambda: "unread" not in pc.of("nav .list"), 12), "nothing unread", repr(pc.of("nav .list")), at_times=True)
