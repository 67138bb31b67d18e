# One directory in the journal

## The problem

Up to 0.2.0 every gateway took firms, accounts and keys from its own copy of the venue file, and journaled what was new in it. Files have no version, so
the code guessed their order from the order in which gateways read them. Forty pages of [bugs/](bugs) come from that, and at least eleven of them were caused or
left by a fix. Three could not be fixed inside the design: [a revoked key at a gateway whose file was missed](bugs/revoked-key-at-missed-gateway.md),
[a mass cancel on lost accounts](bugs/stale-file-narrows-mass-cancel.md), and [a first start on two files](bugs/first-start-splits-a-firm.md).

## What was chosen

A change is one journal entry: its number, the hash of the changes before it, and one edit. The matcher gives it an effect only on a copy that has exactly that
past. So an entry is its own compare-and-set, anybody may carry it to any shard any number of times, and of two copies one begins with the other.

| question | chosen | also considered |
| --- | --- | --- |
| What is one change? | One edit, under the 128 bytes of an action. A command that is cut short leaves a valid beginning, and removes keys first. | A whole command, staged until an end marker. The staging would have to be in checkpoints, digests and the gateways' stream, for an atomicity that a second run also gives. |
| Who checks the compare-and-set? | The matcher, by the hash. | `ChangeRulesIf`, in the primary. It covers all rules, so a halt would fail an `apply`, and it does nothing for the copies. A number alone lets the tail of a longer plan land behind a shorter one that won. |
| Revocations | A set that only grows, outside the series. Any shard takes one, gateways carry the union, and the venue file keeps them too. | Numbered, with a list of denied keys in each file for when shard 0 is away. That list would again work only where the file is copied. |
| A key that a file leaves out | Removed by a numbered change, and given back only with `--restore-keys`. | Revoked for good: one `apply` of an old or cut file would destroy every newer key. Given back freely: an old file would revive a leaked one. |
| A lossy `resume` of shard 0 | In a new era it takes no change until somebody has seen every shard's copy, given it the longest, and journaled `Complete`. The first start is the same step. | Rewinding the other shards, which may have orders on the lost listings. |
| Who starts it? | The first gateway to reach all shards, from its file. | Shard 0's primary. But the manual of 0.2.0 had keys copied only to gateways, so an engine's file may rightly be old. |
| Listings | In the directory, and then once more as the plain listing on their own shard, which is what feeds publish. | Deriving the feed's event from the directory's entry, which would change every reader of listings. |
| Is the account the firm's? | The gateway checks the shard's copy as it has heard it: one comparison of numbers. Sweeps read the copy directly. | A check in the primary's admission. It would put the directory on the sequencer's thread, and a lookup on its path. |
| A gateway that comes back | A replica's status has its copy's version, and a primary is not used until the gateway has obeyed that much. | Waiting for the stream to reach the primary's position, which would add to every takeover. |

## Wrong guesses

- A session's end looked like enough for a revoked key. But a closed session's held cancels are still sent, on purpose, so those of a cut-off gateway landed as it came back. `DirectoryTest` showed it.
- `instrument halt` lists an instrument that only the file has, halted from its first moment. Gateways would have carried the listing first and opened it, so that command only reserves the ID until the shard has both.
- Gateways carried only from shards in touch, lest they spread changes that a resume had lost. That [left a returning shard behind](bugs/returned-shard-keeps-old-directory.md). Now they carry shard 0's copy in any case, and a new era is first journaled on the other shards as a fence.

## Costs

- Operators have a new step, and the first start needs every shard.
- Every shard holds every listing, and sends its whole copy to each core that follows it. With many shards and instruments, a gateway should fetch it once.
- Keys are checked only in gateways. So the primary [judges whether a gateway's copy was current](bugs/revoked-key-trades-after-pause.md), and a gateway calls a key bad only [under a lease](bugs/woken-gateway-refuses-new-key.md).
- `AccessHistory` stays, frozen, because 0.2.0's sweeps are stored with the range that it gave them.
