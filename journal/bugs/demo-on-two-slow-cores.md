# Open: on two slow cores, the demo misses its time limits

**Found by** running `./halyard demo` on two cores of a virtual machine with 125 GB, whose host was busy.

**How it shows.** Of four runs, two were not ready within 60 s. In the others, North's restart starved the two sites that served, and answers took over 2 s. No other promise broke. One run of 0.2.0 had late answers too.

**Cause.** Twelve JVMs share the cores. In one profile of the start, 30% went to the kernel's clearing of new pages.

**Tried.** First heaps of 64 MB with 64 MB for IDs, and then no huge pages as well. All three of those runs failed too, beside other work, so neither was kept.

**Not tried.** One gateway in each site on a small machine, and a low priority for a site that is restarting.

**Test.** None. It needs a clock.
