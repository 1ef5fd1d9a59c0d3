"""On a slow link Ada corrects an order with another file, corrects its words again, and cancels the first correction while its file is
still going. The version that stands must have the original's file. CONTROL=1: she cancels before the second correction."""
from harness.browser import *

up(users=("ben",))
line = Line().listen(PORT + 31)
ada = Page(*through(PORT + 31))
assert ada.join(link_for("ada"), 180)
ward = new_ward("ben", "ada")
dev("ben", "send", ward, "dose?"), online("ben")
assert ada.enter("Ward 7") and ada.shows("dose?")
(W / "chart.txt").write_text("chart"), (W / "other.bin").write_bytes(os.urandom(8 << 20))
ada.attach(W / "chart.txt"), ada.shows("chart.txt"), ada.write("10 mg")
assert until(lambda: ada.row("10 mg"), 60)
original = ada.row("10 mg")
line.kbits = 500
def correct(words, file=None):
    assert ada.click(original + " [aria-label=Correct]") and until(ada.box, 20)
    if file:
        ada.attach(file), ada.shows(file.name)
    say("composer:", repr(ada.of(".composer")), ada.box(), repr(ada.of(".outbox")))
    ada.js("document.querySelector('.composer textarea').focus(); document.querySelector('.composer textarea').select()")
    ada.type(words), ada.key()
def cancel():
    assert until(lambda: ada.js("(b => (b?.click(), !!b))([...document.querySelectorAll('.outbox button')].find(b => /Cancel/.test(b.innerText)))"), 30)
    assert until(lambda: "Not sent" in ada.of(".outbox"), 30)
correct("5 mg", W / "other.bin")
assert until(lambda: "5 mg" in ada.of(".outbox") and "Cancel" in ada.of(".outbox"), 30)
if CONTROL:
    cancel()
correct("2 mg")
assert until(lambda: any(m.get("body") == "2 mg" for m in read("ben", ward)), 90)
if not CONTROL:
    cancel()
say(repr(ada.of(".outbox")), dev("ben", "read", ward).text)
standing = next(m for m in read("ben", ward) if m.get("body") == "2 mg")
verdict(standing["file"], "'2 mg' keeps chart.txt", standing["text"])
