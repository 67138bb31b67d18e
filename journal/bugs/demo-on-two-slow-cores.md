# On two slow cores, the demo missed its time limits

**Found by** running `./halyard demo` on two cores of a virtual machine with 125 GB, whose host was busy.

**How it showed.** All of eight runs failed. Two were not ready within 60 s. In the last, the start took 49 s, and 101 callers waited just over 2 s when North died.

**Cause.** Twelve JVMs shared the cores, and took two thirds of them with no load at all. Their first heaps and ID memory went by the machine's memory, and clearing those took seconds.
The late answers were the Java library's: it gave up actions in doubt after 1.9 s, on a thread that ran 0.1 s late or more.

**Fix.** On fewer than four cores the demo has one gateway in each site, and any local cluster starts with a quarter of the heap and 128 MB for IDs.
The library [gives up sooner on a thread that runs late](known-28-cancel-held-without-gateway.md). The rate and the checks are as before. The start now takes 22 s.

**Failed attempts.** Smaller heaps alone, with or without huge pages.

**Cost.** There the demo shows no second gateway.

**Test.** `ClusterFolderTest.aTinyMachineGetsOneGatewayInEachSite` and `StarvedThreadTest`. The times themselves need `taskset -c 0-1 ./halyard demo`.
