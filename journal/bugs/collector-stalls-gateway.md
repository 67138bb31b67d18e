# A collection stopped a whole gateway for 600 ms

**What happened.** Under 44,000 FIX actions a second, a gateway's threads each logged a long turn: 47, 131, 186 and so on up to 613 ms. They included idle workers, and the one that runs the uplink.
That is twice the silence after which clients move. The collector's log had `Relocation Stall`, and the heap had grown to 1,346 MB, with about 300 MB alive.

**Cause.** Each of a gateway's twenty or more workers reads a mailbox in every turn, and its chunks were arrays of 288 KB. ZGC keeps arrays of over 256 KB in pages of 32 MB. A thread that touches an object which is
due to be moved moves it itself. If there is no page to move it to, every such thread takes a new one, and all but one give theirs back. Where the heap must grow for that, they touch the new memory one after another.

**Shown alone.** A program with 24 threads, each touching an array of its own every millisecond, and one collection. Java 17, three runs each:

| arrays | first heap | longest stall, ms | heap afterwards, MB |
| --- | --- | --- | --- |
| 288 KB | 16 MB | 624, 625, 599 | 648, 822, 800 |
| 128 KB | 16 MB | 1.2, 1.3, 0.3 | 112 |
| 288 KB | 256 MB, over half of it free | 0.6, 7.6, 0.4 | 256 |

**Fix.** A mailbox's usual chunks are under 256 KB, in engines too. A larger one is taken only for a message that needs it, such as a page of history, and is still reused.
Other large arrays, such as a FIX worker's tables, are touched by only a few threads, and were left.

**Test.** `MailboxTest.smallMessagesLieInArraysThatTheCollectorCountsAsSmall`.
