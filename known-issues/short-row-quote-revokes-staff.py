"""A row of the staff list ends at a note with an unclosed quote, one cell short of the others. A later note ends in a quote. CONTROL=1 leaves the first quote out."""
from harness import *

up(users=())
def sync(note, *options):
    rows = ["login,name,staff number,notes,department", "ada,Ada Lee,1," + note, "ben,Ben Ray,2,,ICU", 'cleo,Cleo Fox,3,screen 24",ICU']
    (W / "staff.csv").write_text("\n".join(rows + [f"u{n},User {n},{n},,ICU" for n in range(10, 70)]) + "\n")
    return cm("authority", "sync", W / "staff.csv", "--apply", *options, must=False)
assert sync("see HR", "--out", W / "first.csv").returncode == 0
done = sync("see HR" if CONTROL else '"see HR', "--out", W / "second.csv")
left = [it["user"] for it in cm("authority", "list", "--json").rows if it["state"] == "left"]
verdict(not left, "nobody who is on the list to be revoked", f"exit {done.returncode}, revoked {left}")
