# Four ways in which a device never fell idle

**Found by** the simulation, once a lost key no longer excused every request of every device.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 7001060, 7001146, 7001324, 7001786, 7003761 | Someone whom a successor left out repeated her own founding every minute for ever, though nothing waited for it | It rests until the connection changes or a send waits again | `FoundAfterRestoresTest.theSendsOfAMemberWhoIsLeftOutEndThoughHerDeviceHasRestarted` |
| 7003513, 7003748 | A device queued an empty send to have a successor founded, and only the witness knew of one that left its user out. That send waited for a year, and was looked at twice a second | It is dropped after the usual 45 s | `FoundAfterRestoresTest.aKeeperWhomALostSuccessorLeftOutStopsWaitingToSeatTheNext` |
| 7001718, 7002489, 7003841 | Asking whether a former member had joined a later part took the conversation up, which asked for its keys. Each answer of the witness did so | The stored successor is looked at first | `FoundBySimulationTest.aFormerMembersNewDeviceDoesNotAskForKeysAfterEachAnswerOfTheWitness` |
| 7011440 | So did each repeat of her own leaving to a witness that was down | The repeat only reads the stored view | `FoundBySimulationTest.oneWhoLeftWithoutAKeyDoesNotAskForItWhileWaitingForTheWitness` |

Each test failed first.

**Cost.** None.
