# A hold that only the witnesses had stayed missing for ever

**Found by** a model, in a record of clients' requests under faults. It showed once, on a starved machine.

**How it showed.** A legal hold was saved, and the nodes were rolled back before any device had it. The hold was repeated in the successor. But every member, new devices too, went on showing that one entry of the old part was missing.

**Cause,** from the record and from reading. At level 3 the witnesses store a hold or a removal before its receipt, and so know of that index. Only a device that holds an entry hands it back.

**Not fixed,** and there is no test. No message was lost, but `read` and `export` of that ward exit with 4. Calling the part whole would hide that its chain lacks a saved entry.
A device could hand back the witnesses' own copy, which has its receipt. That was not tried.
