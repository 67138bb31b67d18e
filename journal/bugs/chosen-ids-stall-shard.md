# One firm's colliding IDs stalled a shard in all three sites

**Found by** the model tester of the ID index.

**How it showed.** One session cancelled 1,500 chosen UUIDs a second. Matcher turns took up to 1.5 s in every site, and another firm went 4 to 5 s without an ack.

**Cause.** The index was hashed with the venue's ID, which every logon is told, and the hash can be inverted. Each ID with the same hash cost as much as all before it.

**Fix.** Each history folder draws a secret seed, and keeps it in `seed`. A run names the seed that it was made with. An upgraded folder goes on using its old runs,
asks the filter under both hashes, and never merges runs of two seeds. Only the secret hashes new IDs, so nobody can add to a cluster.

Two other ways were considered. A new seed for everything drops every site's index at the upgrade. Rekeying one site at a time leaves the hole open until an operator acts.

The counter marks keep the public seed. A firm can crowd them without knowing any seed, and that only sends lookups on to the filter.

**Cost.** One more small file in format 5. On a folder with old runs, an ID that doesn't count up costs a second hash and a second line of the filter; not measured.
Collisions that were stored before the upgrade stay, and slow only lookups of that hash.

**Test.** `IdSeedTest`.
