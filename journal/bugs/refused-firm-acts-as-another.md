# A firm that the journal had refused heard another's reports, and cancelled its orders

**Found by** the model tester of the operator's tools.

**How it showed.** While no shard had a primary, two gateways read files that gave the next free ID to different firms. The journal took one. The other's key still logged on, got the first one's acks, and cancelled its orders with a mass cancel.

**Cause.** A contradiction that shows only after a change just stopped the gateway's offers. Actions and queries waited for the journal's word on the firm, but reports, mass cancels, cancel-on-disconnect and FIX marks go by the firm's ID alone.

**Fix.** Those four now wait until a journal has that ID under the file's name (`Permissions.ownsItsId`), and a session whose ID is another firm's is ended. It may log on again, since the name may only be misspelt here. A session also ends when a new file corrects its firm's name. A first form of that check threw for the public feed's session, which has no firm; the web's tests caught it.

**Cost.** One more test of a flag for each report. Before any shard has been seeded, the file is still believed.

**Test.** `RivalFirmsTest`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
