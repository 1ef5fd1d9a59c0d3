"""The laboratory's clock is ahead. Release 0.5.0 posted a final report, and a correction that it had followed comes after the upgrade.
CONTROL=1: the clock is not ahead."""
from harness.laboratory import *

now = time.time() + (0 if CONTROL else 3 * 3600)
first, second = (time.strftime("%Y%m%d%H%M+0000", time.gmtime(now - ago)) for ago in (600, 60))
ward = posted_before_the_upgrade(second, "F", "NM|G||4.7||||||F")
report(first, "C", "NM|G||7.1||||||C")
shown = standing(ward)
verdict("G: 4.7" in shown, "the newer report to stand, if only in doubt", repr(shown))
