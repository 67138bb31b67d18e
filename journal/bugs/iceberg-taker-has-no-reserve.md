# In a clearing trade, an iceberg had no `reserve` as the taker

**Found by** a model that read the code.

**How it showed.** The party had `open_quantity` alone, as if all of it were shown.

**Cause.** Only the maker's side was written with its order's details.

**Fix.** The taker has `reserve` too.

**Cost.** A buyer in an uncross has it only at its last fill, since the event lacks what it began with.

**Test.** `ClearingTest.anIcebergHasItsReserveAsATakerToo`.
