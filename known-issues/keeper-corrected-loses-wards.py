"""A ward's staff have all left. The operator names as keeper someone who has no device yet, and then someone else.
The first keeper's device runs throughout, as the manual asks. CONTROL=1 leaves out the keeper without a device."""
from harness import *

last = os.environ.get("THEN", "sue")
up(users=("ada", "rec", "sue"))
cm("authority", "invite", "tom")
cm("authority", "keeper", "rec")
ward = dev("ada", "new", "Ward 7").stdout.split()[0]
dev("ada", "send", ward, "give 5 mg")
assert "give 5 mg" in bodies("rec", ward)
cm("authority", "revoke", "ada", "--leaver")
online("rec"), online("sue")
keeper = lambda by: [it.get("keeper") for it in dev(by, "status", ward, "--json", "--wait", 5, must=False).rows]
if not CONTROL:
    say(cm("authority", "keeper", "tom").text)
    say("tom seated:", until(lambda: keeper("rec") == ["tom"], 30))
say(cm("authority", "keeper", last).text)
until(lambda: keeper("rec") == [last], 15)
dev("tom", "enroll", "tom")
online("tom")
say("seated:", until(lambda: (keeper("tom"), keeper(last))[1] == [last], 60))
reads = until(lambda: "give 5 mg" in bodies(last, ward, "--wait", 5), 40)
verdict(reads, "the keeper to read the ward", dev(last, "read", ward, "--wait", 5, must=False).text)
