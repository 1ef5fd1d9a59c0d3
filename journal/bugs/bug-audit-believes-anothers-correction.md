# `audit` took a "correction" of someone else's message for a real one

**Found by** `RecordsAgreeTest`, in two of its first four seeds.

**How it showed.** Members read such a message as a reply. `audit` printed it as one too, but if its author had written two, it marked one as corrected or withdrawn by the other.

**Cause.** It joined the versions after its first pass, and learned who had written the cited messages only in its second.

**Fix.** A pass in between finds those authors. It costs one more reading of a file that has corrections.
