# Credentials, TLS and replacing a machine

## The problem

Anyone who could reach a shard's port could ship entries, promise or hand over, and firms' keys crossed the network in the clear.
And an engine learnt a peer's address only by a restart, which halts its shards just when a machine is missing.

## Digests in the venue file, and not only an authority

The first plan was the usual one: an authority signs each node's certificate, with its role in it. Replacing a machine broke it.
The restart rule assumes that a replica's earlier life is over. A machine that was only cut off is not over, and it is not
recovering either. With a certificate that is still good, the old North could back South while the new North backs West: two
majorities of three.

So the venue file lists each member's certificate by digest. A peer that reads the new file closes the old machine's links before
it admits any other (`runtime/Doorkeeper.review`). The new replica counts only once it has heard from both peers, so by then
neither hears the old one, and the case is an ordinary restart. Replication needed no change.

Two checks keep an operator from skipping this. A node refuses credentials that were made for another address, and running nodes
ignore a file in which an engine's address or shards changed while its digest did not. The second came late: moving one shard to
a new engine would have left the old engine listed, and still running that shard.

The digests also give revocation without lists or clocks, and spare a shard's thread the JDK's path validation. The authority
remains for clients, whose tools expect one.

A process dials the addresses that it started with, and the runtime redirects them (`venue/Credentials.rosterFor`). Its first
addresses win over later ones, so a freed address that goes to another replica can't cross two links. The simulator has no
credentials, so none of this runs under it. `SecureLinksTest` and `DeploymentTest` replace a machine that is still alive.

## Loopback

| option | why not |
| --- | --- |
| TLS everywhere | The local cluster shares one machine's cores, and TLS takes about 0.8 more of them. |
| A challenge with a shared secret | A second, home-made protocol, which can't shut out one replaced machine. |
| The TLS handshake, then plain frames | Chosen: one way to prove a member, and no cost on an open link. |

Each end sends a zero byte when its handshake is over, so the switch adds no round trip beyond the handshake's one. The price is
that `halyard status` and `fault` now load Netty and BoringSSL.

## Handshakes stay on the loop

Handing a channel between loops in mid-TLS looked fragile, and with digests a handshake is short native work. Instead each port
accepts at a fixed pace, and a process shakes hands with itself at start, so that no loop loads the classes. A takeover needs no
handshake between nodes: gateways already hold links to all three replicas. [The figures](earlier-figures.md#tls)
show storms of handshakes adding 1 to 2 ms to p99. The pace doesn't bound a caller that opens 256 connections first and then
sends all their hellos at once.

## Garbage

Netty's TLS makes a promise and a result for each record written, and a result for each one read: 3 to 8 MB a second in a gateway.
No `SSLEngine` can avoid the result, since it is the call's return value.

So `runtime/NativeTls` leaves the handshake and the close to Netty, and passes the records between to BoringSSL through Netty's own
bindings. That removed [97% of a gateway's garbage](runtime.md#what-a-thread-allocates). The price is one private field of Netty's, read
by reflection. If a version lacks it, Netty's handler serves as before, and `EncryptedRecordsTest` fails.

The first version swallowed the `close_notify` of a half close. `SecureClosingTest` caught that.

## What review and tests found

- The watcher could read a half-written file that was still valid TOML, and revoke every key in the missing half. It now waits
  until the file stands still.
- An exception in one listener ended the watching for good, in silence.
- A key that was revoked while its HTTP or FIX user waited for a new gateway core kept its session.
- The digest of an empty key, which an unset shell variable gives, was accepted. So was one digest for a firm and the operator.
- Netty's message for bytes that are not TLS can quote them, and from a misconfigured client they hold a firm's key. We log our
  own words.
- Journals were readable by every user of the machine.
