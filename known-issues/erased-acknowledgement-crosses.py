"""Ada writes while only Ben's acknowledgement is unread. That is then erased, and Cleo reads. CONTROL=1 erases nothing."""
from harness import *

up("--nodes", 1, users=("ada", "ben", "cleo"))
ward = new_ward("ada", "ben,cleo")
dev("ada", "send", ward, "stop dose", "--urgent")
dev("ben", "read", ward)
dev("ben", "acknowledge", ward, 1, "--wait", 90)
index = dev("ada", "send", ward, "give dose", "--json").rows[0]["index"]
if not CONTROL:
    dev("ada", "erase", ward, "--before", index, "--wait", 90)
message = next(row for row in dev("cleo", "read", ward, "--json").rows if row["index"] == index)
verdict(not message["crossed"], "no mark of a crossing", message)
