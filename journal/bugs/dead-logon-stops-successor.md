# A dead program's late logon stopped its successor

## Found by

The simulator, in seed 58, once [the Java client stopped for a rival](java-fights-after-superseded.md). The Python client always had it.

## How it showed

A client was closed and replaced. Its last logon was read after the new client's, which was told SUPERSEDED and stopped for good.

## Cause

The logon that a gateway read last won, however old it was, and whether or not its sender lived.

## Fix

A session goes to its connection that was opened last (`LogonOrder`). A logon on an older one is refused as UNAVAILABLE, so a living sender dials again and wins.
A WebSocket's logon follows the gateway's answer to its handshake, so there the order is exact.
A binary connection may itself arrive late, after a lost packet or through a proxy. So the connection that it supersedes is told 3 ms later, and is told UNAVAILABLE if the newer has ended by then.

A wait of 200 ms in the simulator only hid the bug, and is gone. Taking the session back once would throw a living newer rival off.

That left a binary connection that arrives after its successor's and never ends. Waiting for proof of life failed there: it may take a second, and the older client leaves a silent gateway after 300 ms.
So a logon now [says when its client started](older-client-wins-by-moving.md), and a dead program's yields to its successor's.

For clients that don't say so, the gateway now does wait for that proof, and keeps the older connection from leaving by going on with its heartbeats (`Connection.closeAsSuperseded`).
It is told SUPERSEDED once the newer has sent something over 100 ms after its logon, and UNAVAILABLE if the newer ends or is silent for 1.5 s.

At first a third logon had it told SUPERSEDED at once, so two late logons of dead programs still stopped it. UNAVAILABLE there would let three living rivals take the session from each other for ever.
Now all that lost the session wait for the proof of its latest holder. To bound them, one that eight more logons have passed is told UNAVAILABLE.

## Cost

A binary SUPERSEDED comes 3 ms later, or up to 1.1 s if either client doesn't say when it started. Such a client's requests go unanswered meanwhile, and for 1.5 s after a dead program's logon.
Two living ones that both ping less often than the protocol asks would take turns, and so may ten that redial at once. A client that opens two connections and logs on at the older one last must dial again. Speed was not measured.

## Test

`LateLogonTest`, `SocketTest.aLogonOnAnOlderConnectionLeavesTheNewerAlone` and `SeedsTest`. Two tests that expected SUPERSEDED within 10 ms now let the newer client ping first.
