# A read mark replaced an acknowledgement

`PagerScreensTest` failed once on a busy machine: the reader's page said that they had acknowledged a notice, and for a minute its sender's count did not. The page's text was not kept, so this cause was found by reading, and then shown in the simulation.

The relay holds one mark for each member, and a device replaces it whole. An acknowledgement joins the device's own mark only once the relay has it. A page also shares what was read, a moment after showing it.
If the two were under way together, the plain mark landed second, without the acknowledgement. The count then lacked it until that device next shared a mark.

A device now shares again if, when a mark has landed, its own holds a later acknowledgement (`PagerTest`). Running the two in turn would need a queue for each conversation.

Two devices of one user can still replace each other's marks within a round trip. The count is then too low, and never too high, until the one that acknowledged shares again. Ending that needs the relay to compare before it replaces.
