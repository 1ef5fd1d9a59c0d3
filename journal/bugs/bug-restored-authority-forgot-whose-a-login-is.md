# A restored authority forgot whose a login is

**Found by** an independent check by a model. After every copy of the directory was restored, a namesake could sign in with a login that had been tied to an account, or numbered, since the backup.

**Cause.** Only servers held those records.

**Fix.** From level 3, a node's welcome says when the user's login was last bound. A device that has kept something else trades with the authority (`KeptBindings`, `LoginBindings`). The records are sealed and keep their serials, so a device can neither forge one nor undo a later order.

**What failed.** At first an untying was no news to a device, which so handed back a namesake's tie that an operator had undone. An independent check by a model showed that. An untying is now kept like a tie (`LoginBindingsTest`).

**Not taken.** Handing back spare keys. A key whose revocation was lost too would come back on a thief's word. Devices are enrolled again for the same reason.

**Cost.** One request to the authority from each device for each change, spread over up to ten minutes. Every server keeps a number for each login.

**Left.** A binding or an untying that no device of its user had fetched survives nowhere.

**Test.** `RestoredAuthorityTest.aLoginStaysTied…`.
