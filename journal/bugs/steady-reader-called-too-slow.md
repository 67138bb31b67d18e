# A client that read steadily was dropped as not reading

## Found by

The model tester of the clients (also `fix-steady-reader-never-catches-up`).

## How it showed

A reader of 100 KB/s got TOO_SLOW after 7 s. A FIX session that was replaying 30,000 fills was dropped at each logon before its first receipt, and so
never got past fill 10,015.

## Cause

The kernel's buffer took up to 4 MB, and the socket became writable only when a third of that had left. So the gateway saw no progress for over 5 s.

## Fix

Clients' sockets keep only 32 KiB that is not yet sent (`TCP_NOTSENT_LOWAT`), so progress shows in steps of about that size. What is on its way is not
limited, so a far client's rate is not.

## Cost

More writes to a client that is behind; not measured. It needs Linux with epoll.

## Test

`SlowReaderTest`.
