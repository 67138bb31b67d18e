# Resending a large sweep threw its session off, and held up other firms

## Found by

The model testers of FIX (`large-repeat-wedges-session`) and of HTTP and WebSocket (`resent-sweep-starves-port`).

## How it showed

Resending an order with 260,000 fills closed its FIX session at every logon. Resending one with 50,000 fills 100 times a second made other firms wait
3.8 s. A repeat of over 64 MiB always ended in TOO_SLOW.

## Cause

A repeat was written whole, in one call, however long it was and however often it was asked for.

## Fix

`Repeats` sends 1,024 fills a turn for each firm, and only while the client has room. A session's repeats wait for each other. A firm may ask again
for 250,000 fills a second of repeats that are known to be long, so that the rest never reach the replica.

What is turned away gets `Unknown`, not OVERLOAD. The action was sequenced, and a client takes a reject of a late resubmission to mean that it never
was.

## Cost

Reports may now come between a repeat's fills; the libraries already kept the two apart. A lookup of such an ID, and the first resending of each,
still fetch the whole group from the replica.

## Test

`RepeatsTest`.
