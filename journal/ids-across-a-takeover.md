# IDs across a takeover

The sequencer keeps a shard's latest IDs in a table, and asks the matcher about any other. Until 0.5.0 a new primary began with that table empty.
In one run of `storm-loss` it then asked 1.2 million questions, and with the table kept 125. So backups now note each matched batch's IDs (`engine/sequencer/MatchedIds`).
