"""A bot calls a role by name (#1). After a restore it calls about another bed (#1 again), and corrects the first call by the
index that it was given. The second call must not be withdrawn. CONTROL=1: no restore."""
from harness import *

up()
cm("authority", "role", "Cardio", "--people", "ben")
def call(text, **more):
    bot.ask(op="send", role="Cardio", text=text, urgent=True, ref=text, **more)
    say(answer := bot.outcome(text, 90))
    return answer
bot = Pipe("ada")
first = call("Bed 1 K 6.4")
dev("ben", "read", first["conversation"])
if not CONTROL:
    backup(*NODES), lose_and_resume()
second = call("Bed 2 Na 118")
assert second["outcome"] == "saved"
call("Bed 1 K 4.6", correct=first["index"])
say(dev("ben", "read", "Cardio").text)
withdrawn = [m["body"] for m in read("ben", second["conversation"]) if m.get("corrected_by") is not None]
verdict("Bed 2 Na 118" not in withdrawn, "Bed 1's call is corrected, or the index is refused as ambiguous", f"withdrawn: {withdrawn}")
