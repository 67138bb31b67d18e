# `journal` took a folder for current on too little evidence

**Found by** a model that read the code. A model developer found the second case while reproducing the first.

**How it showed.** With no primary, on real folders of simulated replicas, West was judged current, so a backup or export would have exited with 0:

- beside North's and South's emptied folders, which may have held acked actions that West lacks;
- without the last acked action, when a crash had taken the last second of North's and South's histories. They then showed less to be final than West did, though their journals went further.

**Cause.** Any readable folder counted as its site's word. And a journal's unconfirmed end counted only if that folder's final events had reached those of the one being judged.

**Fix.** Two of the three must be whole, as in an election. An unconfirmed end counts by where the journal ends, unless a later epoch has replaced it.

**Cost.** In those states `trades`, `controls` and `backup` need `--as-is`.

**Test.** `FreshnessTest`.
