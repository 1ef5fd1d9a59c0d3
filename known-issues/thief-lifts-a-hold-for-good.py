"""A thief names his own records keeper, who lifts a legal hold. The authority's key is then replaced. CONTROL=1: it was not lifted."""
from harness import *

up("--nodes", 1, users=("ada", "ben", "records"))
ward = new_ward("ada", "ben")
cm("authority", "root", W / "root")


def seat(keeper):
    cm("authority", "keeper", keeper)
    assert until(lambda: dev("ada", "send", ward, "evidence") and "evidence" in bodies(keeper, ward, "--from", 0), 120)


def is_held():
    dev("ada", "read", ward)
    return dev("ada", "status", "--json").rows[-1]["held"]


seat("records")
dev("records", "records", "hold", ward)
assert is_held()
theft = time.strftime("%FT%TZ", time.gmtime(time.time() + 1))
time.sleep(2)
dev("thief", "enroll", "thief")
seat("thief")
if not CONTROL:
    dev("thief", "records", "release", ward)
replaced = cm("authority", "replace-key", "--root", W / "root", "--stolen-since", theft, "--apply", "--out", W / "new").text
assert "keeper  to records" in replaced, replaced
assert settled()
dev("ada", "send", ward, "we go on")
assert until(lambda: dev("ada", "send", ward, "again") and "we go on" in bodies("records", ward, "--from", 0), 120)
verdict(is_held(), "the ward to be held once its keeper is back", dev("ada", "status").text)
