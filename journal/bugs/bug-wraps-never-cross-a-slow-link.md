# Many wraps could never cross a slow link

**Found by** a model, reading for other requests that are repeated although they cannot get through.

**Causes.** A node gave an unfinished frame time for 131 kbit/s, so at 50 kbit/s no founding or grant of over 300 KB arrived. And the weekly change of a key held up the device's messages for as long as it lost its races.

**Fix.** The node allows for 33 kbit/s. A change of key that is only due by age is put off once its second try has taken over a second.

**Cost.** A peer can hold an unfinished frame four times as long. Their memory is bounded as before.

**Tests.** `MeteredDecoderTest.aSlowLinkThatKeepsMovingHasTime`, `BacklogTest.aNewKeyThatDoesNotGetThroughHoldsUpNoMessage`.
