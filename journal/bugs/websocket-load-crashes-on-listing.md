# `load --via websocket --record` crashed once an operator had listed an instrument

**Found by** a model tester.

**Cause.** A record follows the whole venue's feed. The load turns symbols into IDs by the venue file, and threw a `NullPointerException` at one that is only in the journal.

**Fix.** It passes over such instruments in snapshots, updates and heartbeats. No load trades them. Fetching the list at the start would still miss one that is listed during the run.

**Cost.** Their feed is not in the record.

**Test.** `DialectsTest.aRecordOverWebSocketPassesOverAnInstrumentThatTheVenueFileLacks`.
