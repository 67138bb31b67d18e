# After an upgrade, the converted index forgot some old IDs

**Found by** opening a venue that 0.1.0 had written under load, trading on, and resubmitting a sample of all IDs. Of 13,500 resubmissions, some hundreds made a second order. No release had the bug.

**Cause.** The filter is loaded from the former runs, and a lookup tries it with each of their seeds. The converter left it alone, since it had those IDs already.
But an ID's two hashes lie in different slabs. Once the former runs were gone, a slab that was split or renewed had only new hashes, and the others only old ones.
An ID whose old hash lay in the first and its new hash in another was in neither, until a restart loaded the filter again.

The seeds differ in any folder from before 0.2.0, and in a backup of 0.2.0 that has taken its primary's.

**Why the tests missed it.** Their filter had 2 KB. It was so full that it ruled next to nothing out, and it never grew.

**Fix.** When a former run goes, by conversion or by damage, each slab is topped up from the present runs before any is built again. Bits are only set, so lookups go on meanwhile.
Unloading the filter would have been shorter, but sends all random IDs to the disk until it is back.

**Cost.** One more read of the runs. Until a slab is next built, it has the old IDs twice.

**Test.** `ConversionTest.aFilterThatGrowsAfterTheConversionKeepsTheFormerIds`.
