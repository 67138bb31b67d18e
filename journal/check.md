# The record and the checker

## The problem

The promises are about what clients are told, so the evidence has to come from clients. A spike is 36 million actions and
150 million frames, recorded on the disk that the journals use. The same checker must also judge tiny simulated runs in
about a millisecond. And real records are incomplete: the venue has earlier history and other clients, and some actions
end in doubt.

## Decisions

**Record on the link.** The recorder wraps a client's `Loop` and sees its frames. Hooks in the client library would show
only what the library had already accepted, and the link has the cursors in each logon and subscription, which say what a
resumed stream owes. Any client written against `Loop` can be recorded as it is.

**Pack four messages, and keep the rest whole.** Attempts, acks, fills and updates are nearly all of the frames. They are
packed, with sequence numbers, positions and times as differences, and blocks are compressed with LZ4. With two whole
feeds that is 67 bytes an action in a scripted spike, and 65 to 78 in four short runs on a real cluster. That was small
enough to keep the second feed in full, so digests were never built. The file is synced after each megabyte to prevent
bursts of writeback. The effect of that on the journals' sync times has not been measured.

**Three passes over piles.** The first follows each client's streams in order. The second joins by client ID, because an
attempt and its ack may be in different sessions, and decides reservations. The third replays by instrument and sequence
number. The piles don't grow with the run, and spill to a file. So no pass holds a table of all IDs.

**Little memory by default.** The checker used to fill a quarter of its heap before it spilled, ran a thread on every core, and let the
collector grow: 31 GB and 64 s for 36 million actions. A smaller budget alone wouldn't have lasted. Each pile by ID left a scrap on every pile by
sequence number, so the scraps grew with the square of the run. Now all threads fill the same 16 KB chunks, which are compressed, and 12
threads hold piles a quarter of the size. With the young generation capped, the same record took 2.6 GB and 56 s. No rule changed. What still grows is
one unfinished chunk for each pile and the list of chunks, a few bytes an action by our estimate. No record longer than this one has been checked so.

**Rules that only read the book.** Attempts with one ID may differ, and an ack doesn't say which was sequenced. The
reference rules return a ruling without changing the book, so each candidate can be tried with nothing to undo. The book
is then changed by feed events alone, which is also how unknown actions are followed.

**Name each assumption.** An order from a snapshot has no owner. The checker first asks the rules alone, then takes the
venue's word for the few hidden facts and counts the action as partly verified. A 200,000-action run on a used cluster,
with North killed in the middle, had 2,108 such actions.

## What went wrong

- To catch a false reject that is followed by a resubmission, the first version reasoned that a repeat never answers the
  attempt that was sequenced. It does: a gateway sends a repeat when the session's own stream is behind. That would have
  been a false alarm. Now an attempt is ruled out only if it was sent after the ack arrived. The price is that a false
  reject stays hidden if the same session resubmits before the ack comes.
- The third pass first sorted keys and decoded every fact twice on the replaying thread. Decoding once, a pile ahead on
  another thread, was expected to shorten the hot instrument's replay. It made no measurable difference (88.8 s before and
  88.5 s after, on a busy machine), and stayed because it is less code. A profile of the last phase has half of the
  replaying thread's time in the reference book's tree and table.
- Transparent huge pages seemed to help (60 s against 89 s), but the machine's load had dropped. Back to back, it was 76 s
  with them and 64 s without.

Thirty-two threads are only about twice as fast as two (60 to 89 s against 143 s, on a busy machine). Each recorder's lane
and each instrument is one thread's work, and the hottest instrument had 6.4 million actions.

## What it takes on trust

Nothing is put down to further order types or auctions, unless the record has such an order, a call or a bust. The venue's clock may jump, so an order that was held up on its way is found late only if a later action passed it.

The checker takes the venue's word for protection, corridors and a stop's refusal.
Stops and icebergs can hide parts of a book. So an action counts as not replayed if the rules can't account for it, and it met or named an order whose terms the record lacks. It must still keep to its own price and quantity.

## Recording another client

To record a client of your own, give it a recorded loop:

```java
RecordWriter record = RecordWriter.toFile(path);
Recorder recorder = record.recorderFor(loop);     // once for each loop, on its thread
Loop forOneClient = recorder.clientLoop();        // once for each client or subscriber
CallerNotes notes = CallerNotes.of(forOneClient); // tell it of each submission and its end
// Run, then stop the loops.
record.close();
CheckResult result = Checker.check(path, CheckSettings.standard());
```
