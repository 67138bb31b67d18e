# Seats and tenants

A shard has three *seats*, North, South and West, for life. The machine in a seat is its *tenant*. Quorums never change, so a site is replaced in place, with no joint consensus.

## The problem

Until 0.4.0 only the venue file kept a replaced machine out, by no longer listing its credentials. A model of the replication lost an ack in five steps once one node had a stale file. Real processes of 0.4.0 did the same:

1. South's engine was replaced as the manual said, and the old one ran on.
2. West's engine was down for a moment, and North's restarted on the earlier venue file.
3. The old South confirmed North's [witness](witness.md). The two acked `a-2` at position 4,824 of epoch 7, with sequence number 2.
4. North was lost. West and the new South elected, and acked `b-1` with the very same position, epoch and number. Sent again, `a-2` was a new order.

Run numbers don't help. They then exposed only a *folder* that came back as recovering. A sound process [now stops too](bugs/two-keepers-lose-acks.md), but a former tenant can restart and take the same number.

## The decision

Each `[[engine]]` has a `tenancy`, which `halyard site replace` raises. `replication/Tenancies` has the rules:

| rule | without it |
| --- | --- |
| A replica stores the highest tenancy of each seat that it has read or heard of. | A restart on a stale file lets the former tenant back. |
| Every status carries all three. | A peer with a stale file and an empty disk recovers from the former tenant. |
| A lower tenant's call is refused, its status is not read, and its link ends the moment that the news comes. Nothing is copied from it. | It is still sent batches, and works out for itself that they are final. Or its dials keep breaking its successor's link. |
| A replica says nothing to a tenant until that tenancy is on its disk. | See below. |
| The witness covers the tenancies. | A device's snapshot from just before the change passes for current on an idle shard. |
| A tenant that starts on a former one's folder has no witness, and the folder is incomplete. | It counts on one peer's word, while the former tenant may have gone on. |

A recovery already needs fresh word from both peers, so the fourth rule makes a new tenant count only once both have stored its tenancy. Every pair that the former one could join then has a member that refuses it.
A former tenant that hears of its successor stores that too, and stands aside.

**Gateways** need no rule. A former tenant can make nothing final and have no read confirmed, so to a gateway with a stale file it is a replica that is cut off. If the new tenant leads, that gateway sends its clients elsewhere.
**Commands** do need one, because an operator with a stale file would take the new tenant for lost and `resume` without it. So a command refuses any replica that knows of a later tenancy than its file. A running node ignores a file with an earlier one.

## Near and far

A new data center may be far from the seat's old place. `far_site` names the one seat that is far from the others, and `venue/Geography` derives homes, lanes, credit, precedence and each node's nearest peer from it, by swapping that seat with West.
So the near seat that stays keeps its shards, and a file without the key means what it did. None of this bears on safety, so it is tuning, read at a node's start. Nodes that disagree hand a shard back and forth, with waits that double.
The simulator leaves them disagreeing for whole runs, and `GeographyTest` plays the move. Python tries gateways in the order of its list, and Java has a setting, `farSite`. A gateway could have told it, but a client needs the order most when it has reached none. The alert on slow acks spares the site whose gateways say that it is far.

## The grid

Tests are in `ReplacedSiteTest` unless named.

| with | what must hold | test |
| --- | --- | --- |
| a takeover | A replaced primary is taken over from. The new tenant stands in for a lost one. | `aReplacedPrimaryIsTakenOverFrom…`, `aTenantFarBehind…` |
| a handover | It is refused until the new tenant counts. | `aHandoverWaitsUntilTheNewTenantCounts` |
| a peer's restart | On a stale file, it acks nothing with the former tenant, whichever dials. | `aPeerThatRestartsOnAStaleFile…`, `norDoesOneThatTheFormerTenantDials`, `theFileAlone…` |
| a peer's crash before it has stored the tenancy | The former tenant may go on, and the new one gets those acks. | `aTenantDoesNotGoByTheWordOfAPeer…` |
| a tenant's restart | The new one's witness counts, and the former one's doesn't. | `theNewTenantRestartsByItsWitness…`, `aFormerTenantThatWasTold…` |
| an empty disk | A peer learns the tenancy again before it counts. | `aPeerWithAnEmptyDiskAndAStaleFile…` |
| an old disk | A peer's is exposed, and the former tenant's vouches for nothing. | `aWitnessExposesADisk…`, `aTenantOnTheFormerOnesDisk…` |
| a checkpoint copy | The new tenant takes one. No history comes from the former one. | `aTenantFarBehind…`, `noHistoryIsCopied…` |
| `resume` | The new tenant counts with one peer, which has stored its tenancy. | `aResumeLetsTheNewTenantCount…` |
| `recover` | Two former tenants may trade on together, but never reach the site that is left. | `twoFormerTenantsThatTradeOn…` |
| a backup | Any site's seeds the new tenant, and vouches for nothing. | `BackupTest`, `halyard scenario replaced-site` |
| TLS | A stale file lets the old credentials in, and the tenancy still refuses them. | `DeploymentTest` |
| a gateway's stale file | Its answers are right, or it sends its clients elsewhere. | `aGatewayWithAStaleFile…` |
| a command's stale file, or a second replacement | It is refused, and changes nothing. | `DeploymentTest`, `SuccessionTest` |

The simulator has no credentials, so there the tenancy stands alone. Its ledger stops counting a former tenant's disk once the successor has served. With the fence taken out, seeds 10, 13, 32 and 33 failed. `tools/mutants.txt` has a mutant for each rule.

## Measured

`halyard scenario replaced-site --rate 5000 --shards 2`, on a 32-core machine with a load average of about 100: acks stopped for 183 and 135 ms when North was replaced while it led, and for 145 and 129 ms when South restarted on the stale file. It has not been run at the peak.

## Other ways, and wrong guesses

- **Leaning on run numbers for "both peers have stored it".** A run number is written with or after the tenancy, so this looked free. But the former tenant can restart and take the same number.
- **A field that says "I have stored your tenancy",** checked at the end of the recovery. That is too late. The new tenant chooses its epoch at the start, and a peer that then crashes can forget, elect with the former tenant, and store the tenancy afterwards.
  The new tenant would finish in the old epoch. Saying nothing until it is stored needs no field, and covers votes and overrides too.
- **Only swapping the names for geography.** The earlier site dials, so West never did. A far North's lanes went through the one connection that an engine shares to each near crew, until `GeographyTest` counted them.
- **A scenario that asked whether the former engine serves.** It passed with the fence taken out, since that engine was fed by the stale peer but heard no primary. It now requires that its position stands still.
- **One tenancy for a whole site.** Replacing one machine has the same hole, and would have made the site's other engines new tenants too.
- **Raising it with `halyard credentials`.** Renewing a certificate would then cost a recovery with both peers, and leave the folder incomplete meanwhile.
- **Putting the tenancies under the state's first checksum.** Release 0.4.0 would have taken such a folder for damaged and overwritten it, where it now says that a later release wrote it.

## What remains

- Two former tenants that were replaced together never heard of it, and can trade with each other and their own gateways. They read the same bits as two sites whose third is lost, which must trade. Only stopping them ends that, and the command refuses while either answers.
- If the same site is replaced from two copies of the operator's folder before any node has read either, both tenants get one number. They are then [namesakes](bugs/two-keepers-lose-acks.md): the first stops once a peer has heard the second.
- A peer that has a stale file and loses its disk learns the tenancy from the third site. With that away too it halts, and [its gateways](bugs/stale-file-resumes-with-former-tenant.md) refuse a `resume` from a stale file, unless theirs are stale too.
