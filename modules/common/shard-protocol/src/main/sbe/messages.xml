<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="halyard.shardprotocol.sbe" id="2" version="9" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="Bytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="Text">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <type name="BySite" primitiveType="int32" length="3"/>
    <enum name="Bool" encodingType="uint8">
      <validValue name="NO">0</validValue>
      <validValue name="YES">1</validValue>
    </enum>
    <enum name="Phase" encodingType="uint8" description="RECOVERING and DIVERGED answer no client. BACKUP hears a primary. SEEKING has lost it, or is taking over. PRIMARY takes actions. STUCK is a BACKUP whose disk has stopped, so callers turn to another. A gateway before version 7 hears BACKUP instead.">
      <validValue name="RECOVERING">0</validValue>
      <validValue name="BACKUP">1</validValue>
      <validValue name="SEEKING">2</validValue>
      <validValue name="PRIMARY">3</validValue>
      <validValue name="DIVERGED">4</validValue>
      <validValue name="STUCK">5</validValue>
    </enum>
    <enum name="Ruling" encodingType="uint8" description="On a soft pledge. BROKEN frees its giver, and SEALED lets a later life recover by it. FORGOTTEN is for all pledges that name the nonce, which the keeper gives up.">
      <validValue name="NONE">0</validValue>
      <validValue name="BROKEN">1</validValue>
      <validValue name="SEALED">2</validValue>
      <validValue name="FORGOTTEN">3</validValue>
    </enum>
  </types>

  <!-- To a replica. Sites and reject causes are the ordinals of Site and RejectCause. -->
  <sbe:message name="Hello" id="101" description="The first frame on a link. The replica answers with ReplicaStatus, or with Refusal and a close. Releases that must not link knew it as 1 or 100, so they refuse it.">
    <field name="venueId" id="1" type="int64"/>
    <field name="shardCount" id="2" type="int32"/>
    <field name="shard" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="GatewayLink" id="80" description="Follows a gateway's Hello. The replica closes the dialer's older links, so that nothing sent on them is sequenced behind this one's attempts.">
    <field name="dialer" id="1" type="int64" description="Drawn at random, and the same on each link that replaces another."/>
    <field name="generation" id="2" type="int32" description="Rises with each of those links."/>
  </sbe:message>
  <sbe:message name="Ping" id="2" description="Sent at least twice a second, and by a gateway three times in each takeover timeout. A replica closes a link that is silent for 1.2 seconds, or for five before its first Ping.">
    <field name="sentNs" id="1" type="int64" sinceVersion="2" description="The sender's own clock, so that a held-up attempt shows on a link that was idle."/>
    <field name="aheadNs" id="2" type="int64" sinceVersion="3" description="The replica's clock is ahead of the sender's by this much at least: its last status's clockNs, less the time when that was read. The null value if that isn't known."/>
  </sbe:message>
  <sbe:message name="Rest" id="165" description="Until its next Ping, the sender wants a status only if the phase or epoch changes. That Ping is answered by one.">
  </sbe:message>
  <sbe:message name="Submits" id="3" description="Attempts, in order. Each ends in the event stream, in a Reject, in a Repeat, or with its epoch. Those with an epoch need credit.">
    <field name="epoch" id="1" type="int32" description="Only the primary of this epoch may sequence them. With 0, any replica just looks the IDs up."/>
    <field name="sentNs" id="2" type="int64" description="The gateway's own clock, so that time spent in socket buffers shows."/>
    <data name="attempts" id="3" type="Bytes" description="SubmitEntry.write and Action.write, repeated"/>
  </sbe:message>
  <sbe:message name="Follow" id="4" description="Starts the live Events on this link, in place of any earlier Follow.">
    <field name="historyOffset" id="1" type="int64" description="A block's offset in the history. It may lie ahead of this replica."/>
    <field name="knownDefinitions" id="2" type="int64" description="A definitionsHash of which the caller has every definition, or 0."/>
  </sbe:message>
  <sbe:message name="Unfollow" id="5">
  </sbe:message>
  <sbe:message name="ReadHistory" id="6" description="Asks for one HistoryPage.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64" description="The page starts at or shortly before this position's first event, and not inside a group."/>
    <field name="historyOffset" id="3" type="int64" description="If not -1, the page starts at this block instead."/>
  </sbe:message>
  <sbe:message name="ReadExcerpts" id="185" description="Like ReadHistory, but the page has only these topics, and stands for up to 1 MiB of the history. One excerpt may stand for several blocks that have none of them.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="historyOffset" id="3" type="int64"/>
    <data name="topics" id="4" type="Bytes" description="Up to 65,536 int32s"/>
  </sbe:message>
  <sbe:message name="FindTime" id="420" description="Answered by a HistoryPage of one block: the last before the stamps reach this time, or else the history's first.">
    <field name="request" id="1" type="int64"/>
    <field name="timeMicros" id="2" type="int64"/>
    <field name="position" id="3" type="int64" description="A replica that has not matched this far fails the query."/>
  </sbe:message>
  <sbe:message name="QueryOrder" id="7" description="Answered by OrderState. With a naming, FirstId comes before that, or in its place if there is no first ID.">
    <field name="request" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
    <field name="instrument" id="3" type="int32"/>
    <data name="clientId" id="4" type="Bytes" description="ClientId.write, and then Naming.write unless that is the order's first ID"/>
  </sbe:message>
  <sbe:message name="QueryOrders" id="8" description="Starts a view of open orders at one position. Answered by ViewStart and the first ViewPage.">
    <field name="request" id="1" type="int64"/>
    <field name="firstAccount" id="2" type="int32" description="Only orders of accounts in this range. An empty range gives just the sequences."/>
    <field name="lastAccount" id="3" type="int32"/>
    <field name="session" id="6" type="int32" description="If not 0, the view has this session's orders instead, and no sequences or statuses."/>
    <group name="instruments" id="4" description="None means all.">
      <field name="instrument" id="5" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="NextPage" id="9" description="Asks for one more ViewPage.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="EndQuery" id="10" description="Gives a view up early.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Handover" id="11" description="An operator asks the primary to pass the shard on. Answered by CommandResult.">
    <field name="site" id="1" type="uint8"/>
  </sbe:message>
  <sbe:message name="Resume" id="12" description="An operator lets this replica go on without the one in a site. Answered by CommandResult.">
    <field name="missingSite" id="1" type="uint8"/>
    <field name="leastEra" id="2" type="uint16" description="Earlier ones may have been used by overrides that neither disk remembers."/>
    <field name="barsOrders" id="3" type="Bool" description="The era takes no order until a Reopening."/>
    <data name="gateways" id="4" type="Text" sinceVersion="8" description="The names of the site's gateways in the operator's venue file, between spaces."/>
    <data name="stoppedGateways" id="5" type="Text" sinceVersion="8" description="Those that need not forget their pledges first, by the operator's word."/>
  </sbe:message>
  <sbe:message name="QueryOverride" id="130" description="An operator asks what has become of a Resume. Answered by OverrideState.">
    <field name="withdraw" id="1" type="Bool" description="First ends one that has not begun its era."/>
  </sbe:message>
  <sbe:message name="CopyHistory" id="13" description="Like Follow, for a peer that is catching up. Sent again to raise the limit.">
    <field name="historyOffset" id="1" type="int64" description="Used only the first time."/>
    <field name="upTo" id="2" type="int64" description="No message starts at or past this offset."/>
  </sbe:message>
  <sbe:message name="CopyCheckpoint" id="14" description="Asks for a fresh checkpoint file, in FileParts. Sent again to raise the limit.">
    <field name="upTo" id="1" type="int64" description="No part starts at or past this byte."/>
  </sbe:message>
  <sbe:message name="CopyIndex" id="195" description="Asks for the file that meets an IndexWish, in FileParts, or else gets QueryFailed. Sent again to raise the limit.">
    <field name="layout" id="1" type="int64"/>
    <field name="hash" id="2" type="int64"/>
    <field name="historyOffset" id="3" type="int64"/>
    <field name="historyLimit" id="4" type="int64"/>
    <field name="upTo" id="5" type="int64" description="No part starts at or past this byte."/>
    <field name="kind" id="6" type="uint8"/>
  </sbe:message>

  <sbe:message name="SubmitMassCancel" id="15" description="Like an attempt of Submits, but it needs no credit and is always looked up. It ends with its sweep, in the event stream or in a Repeat, or else in a Reject.">
    <field name="epoch" id="1" type="int32"/>
    <field name="sentNs" id="2" type="int64"/>
    <field name="attempt" id="3" type="int64"/>
    <field name="session" id="4" type="int32"/>
    <field name="generation" id="9" type="int64" description="As in SubmitEntry."/>
    <field name="followsMassCancel" id="8" type="Bool" description="As in SubmitEntry."/>
    <data name="request" id="5" type="Bytes" description="MassCancel.write"/>
  </sbe:message>
  <sbe:message name="Presence" id="16" description="To the primary: the connections that have come, changed or gone. It renews the lease of all the others, for which it is sent every 40 ms.">
    <field name="startsAnew" id="3" type="Bool" description="Voids the earlier ones. It is set on the first for each link and epoch."/>
    <field name="asOfNs" id="4" type="int64" sinceVersion="7" description="When it became true, by the sender's clock. A departure's grace period counts from then."/>
    <data name="changes" id="1" type="Bytes" description="PresenceEntry.write, up to 1,024 times"/>
  </sbe:message>
  <sbe:message name="AskGuards" id="430" sinceVersion="9" description="To the primary, once feature level 9 is in force: requests for cancel-on-disconnect. Each is answered by GuardAnswer or LaterGeneration.">
    <field name="core" id="1" type="int64" description="GuardDecision.core"/>
    <data name="requests" id="2" type="Bytes" description="GuardRequest.write, up to 1,024 times"/>
  </sbe:message>
  <sbe:message name="ChangeRules" id="17" description="An operator asks the primary to journal settings or market controls. Answered by CommandResult, once they are final.">
    <data name="settings" id="1" type="Bytes" description="Setting.encode"/>
  </sbe:message>
  <sbe:message name="ChangeRulesIf" id="90" description="A ChangeRules that is refused if the rules have changed since the operator read them.">
    <field name="rulesHash" id="1" type="int64" description="Rules.operatorHash, of what was read."/>
    <data name="settings" id="2" type="Bytes" description="Setting.encode"/>
  </sbe:message>
  <sbe:message name="QueryRules" id="18" description="Answered by ShardRules with all of an operator's settings, or by QueryFailed.">
  </sbe:message>
  <sbe:message name="QueryMarkets" id="210" description="Answered by Markets, or by QueryFailed.">
    <data name="instruments" id="1" type="Bytes" description="Up to 256, as varints"/>
  </sbe:message>
  <sbe:message name="Markets" id="211">
    <data name="statuses" id="1" type="Bytes" description="MarketStatus.write, for each instrument of the request"/>
  </sbe:message>
  <sbe:message name="ChangeRisk" id="290" description="Answered by RiskVerdict once it is matched, or by QueryFailed, after which it may still stand.">
    <field name="request" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32" description="Only the primary of this epoch takes it."/>
    <data name="firmRequest" id="3" type="Bytes" description="FirmRequest.write"/>
  </sbe:message>
  <sbe:message name="QueryVerdict" id="294" description="Like ChangeRisk, but it journals nothing. From feature level 7.">
    <field name="request" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
    <data name="firmRequest" id="3" type="Bytes" description="FirmRequest.write"/>
  </sbe:message>
  <sbe:message name="RiskVerdict" id="291">
    <field name="request" id="1" type="int64"/>
    <field name="verdict" id="2" type="uint8" description="The ordinal of FirmRequest.Verdict"/>
  </sbe:message>
  <sbe:message name="QueryTrips" id="321" description="Answered by Trips, or by QueryFailed.">
    <field name="request" id="1" type="int64"/>
    <field name="after" id="2" type="int64" description="The number of a trip on this shard."/>
  </sbe:message>
  <sbe:message name="Trips" id="322">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <data name="controls" id="3" type="Bytes" description="Control.write, of each of Trips.after"/>
  </sbe:message>
  <sbe:message name="CarryTrips" id="323" description="A gateway offers the primary another shard's next trips. There is no answer but their events.">
    <field name="epoch" id="1" type="int32" description="Only the primary of this epoch takes them."/>
    <data name="pulls" id="2" type="Bytes" description="Control.write, of each PullQuotes"/>
  </sbe:message>
  <sbe:message name="QueryRisk" id="292" description="Answered by RiskState, or by QueryFailed.">
    <field name="request" id="1" type="int64"/>
    <field name="firm" id="2" type="int32"/>
    <field name="account" id="3" type="int32"/>
    <field name="instrument" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="RiskState" id="293">
    <field name="request" id="1" type="int64"/>
    <data name="risk" id="2" type="Bytes" description="AccountRisk.write"/>
  </sbe:message>
  <sbe:message name="Filter" id="19" description="From now until Unfollow, this link's Events and HistoryPages are excerpts with only the groups of its topics. Answered by Filtered.">
    <field name="version" id="1" type="int64" description="Echoed. It is 0 in all but the last message of a long change."/>
    <group name="added" id="2">
      <field name="topic" id="3" type="int32" description="See Topic."/>
    </group>
    <group name="removed" id="4" description="Applied after those added.">
      <field name="topic" id="5" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="QueryFresh" id="50" description="Answered by Fresh, or within a second by QueryFailed. Other queries are answered from whatever the replica has matched.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="QueryOpen" id="451" sinceVersion="9" description="Which of these orders are open? It needs no disk and no credit. Each is answered by OpenAmong, in order.">
    <field name="request" id="2" type="int64"/>
    <data name="names" id="1" type="Bytes" description="For each order: its account and instrument as varints, and ClientId.write"/>
  </sbe:message>
  <sbe:message name="QuerySessions" id="53" description="Answered by Sessions.">
    <field name="request" id="1" type="int64"/>
    <data name="sessions" id="2" type="Bytes" description="Up to 2,048 keys, as varints"/>
  </sbe:message>
  <sbe:message name="AskRanks" id="177" description="To shard 0: ranks for new programs. A backup relays it. Answered by Ranks, or by QueryFailed.">
    <field name="request" id="1" type="int64"/>
    <data name="rankings" id="2" type="Bytes" description="Ranking.write, up to 1,024 times"/>
  </sbe:message>
  <sbe:message name="ChangeSessions" id="54" description="Answered by Sessions once the values are matched. Those that the disks have no room for are left out.">
    <field name="request" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32" description="Only the primary of this epoch takes it."/>
    <data name="values" id="3" type="Bytes" description="SessionWrite.write, up to 2,048 times"/>
  </sbe:message>

  <!-- From a replica. -->
  <sbe:message name="Refusal" id="20">
    <data name="reason" id="1" type="Text"/>
  </sbe:message>
  <sbe:message name="ReplicaStatus" id="21" description="Sent when phase or epoch changes, and at least three times in each takeover timeout.">
    <field name="phase" id="1" type="Phase"/>
    <field name="epoch" id="2" type="int32" description="The epoch that this replica leads, follows or last followed."/>
    <field name="position" id="3" type="int64" description="The last position matched here."/>
    <field name="historyOffset" id="4" type="int64" description="Where the events after that position will start."/>
    <field name="lagBytes" id="5" type="int64" description="Journal bytes that are known to exist and are not yet matched here."/>
    <field name="openOrders" id="6" type="int64"/>
    <field name="orderCapacity" id="20" type="int64" sinceVersion="2" description="The resting orders that all three replicas have memory for."/>
    <field name="diskRoomBytes" id="21" type="int64" sinceVersion="2" description="How much more its disk may take before it is nearly full."/>
    <field name="handedOver" id="22" type="Bool" sinceVersion="2" description="It led this epoch and has named a successor, which is only moments away."/>
    <field name="silenceNs" id="23" type="int64" sinceVersion="2" description="How long it has heard nothing on this link."/>
    <field name="clockNs" id="24" type="int64" sinceVersion="3" description="The replica's own clock, for the next Ping."/>
    <field name="lacksIndex" id="25" type="Bool" sinceVersion="3" description="It is loading or rebuilding its ID index, so its lookups may wait."/>
    <field name="directoryVersion" id="140" type="int32" description="Directory.version, of its copy."/>
    <field name="timeMicros" id="40" type="int64" description="The replica's time of day."/>
    <field name="unorderedIds" id="150" type="int64" description="History.unorderedIds."/>
    <field name="diskLookups" id="151" type="int64" description="History.diskLookups."/>
    <field name="missedCloses" id="152" type="int64" description="Books.missedCloses."/>
    <field name="tenancy" id="190" type="int32" description="Its own, by its venue file."/>
    <field name="tenancies" id="191" type="BySite" description="The highest that it knows each seat to have had."/>
    <field name="counts" id="192" type="Bool" description="It has recovered, so it is one of the copies, even if it doesn't serve yet."/>
    <field name="pledgedTo" id="400" type="uint8" description="One more than the site that it is pledged to, or 0."/>
    <field name="holdsPledgeOf" id="402" type="uint8" description="One more than the site whose pledge it holds, or 0."/>
    <field name="trailsWholeFrom" id="230" type="int64" description="MatchedState.trailsWholeFrom."/>
    <field name="featureLevel" id="430" type="uint8" sinceVersion="9" description="The level in force, as far as it has matched."/>
    <field name="callsForGateways" id="440" type="Bool" sinceVersion="9" description="It has no gateway, or has only just started itself, so none should wait for its warm-up."/>
    <data name="note" id="7" type="Text" description="For operators: what the replica is waiting for, if anything."/>
  </sbe:message>
  <sbe:message name="Events" id="22" description="Whole blocks of final events, or an excerpt of each. Each message starts where the last one ended.">
    <field name="historyOffset" id="1" type="int64"/>
    <data name="blocks" id="2" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Reject" id="23" description="The attempt was not sequenced and never will be.">
    <field name="attempt" id="1" type="int64"/>
    <field name="cause" id="2" type="uint8"/>
  </sbe:message>
  <sbe:message name="Repeat" id="24" description="The ID was already sequenced. A long group of events comes in several parts, one straight after another.">
    <field name="attempt" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="timeMicros" id="4" type="int64"/>
    <field name="holder" id="6" type="int64" description="The generation that now holds the attempt's session, or 0."/>
    <data name="events" id="5" type="Bytes" description="For EventReader.wrapEvents"/>
  </sbe:message>
  <sbe:message name="HistoryPage" id="25" description="Whole blocks, up to 256 KiB. Empty if the replica has matched nothing from there on.">
    <field name="request" id="1" type="int64"/>
    <field name="historyOffset" id="2" type="int64"/>
    <data name="blocks" id="3" type="Bytes"/>
  </sbe:message>
  <sbe:message name="FirstId" id="111" description="What the naming of a QueryOrder means.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="resolution" id="3" type="uint8" description="The ordinal of Resolution"/>
    <data name="clientId" id="4" type="Bytes" description="ClientId.write, if the resolution has a first ID"/>
  </sbe:message>
  <sbe:message name="OrderState" id="26">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="state" id="3" type="uint8" description="The ordinal of OrderStatus"/>
    <field name="orderId" id="4" type="int64"/>
    <field name="filledQuantity" id="5" type="int64"/>
    <field name="mayBeUnindexed" id="7" type="Bool" sinceVersion="9" description="The order may have ended untraded before level 7, so that its latest ID and its expiry are left out."/>
    <data name="openOrder" id="6" type="Bytes" description="OpenOrder.write if the order is open, and else TradedValue.write, which may be left out if it is 0"/>
  </sbe:message>
  <sbe:message name="ViewStart" id="27">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="historyOffset" id="3" type="int64"/>
    <data name="sequences" id="4" type="Bytes" description="Pairs of varints: an instrument and its last sequence number. Those still at 0 are left out."/>
  </sbe:message>
  <sbe:message name="ViewStatuses" id="70" description="Follows ViewStart, unless all the view's instruments are open without limits.">
    <field name="request" id="1" type="int64"/>
    <data name="statuses" id="2" type="Bytes" description="InstrumentStatus.write, repeated, for the others"/>
  </sbe:message>
  <sbe:message name="ViewPage" id="28" description="Up to 256 KiB of orders, in no particular order.">
    <field name="request" id="1" type="int64"/>
    <field name="last" id="2" type="Bool"/>
    <data name="orders" id="3" type="Bytes" description="OpenOrder.write, repeated"/>
  </sbe:message>
  <sbe:message name="QueryFailed" id="29" description="The replica is busy or not serving, or a view was read too slowly. Also ends a ReadHistory, and says that a CopyHistory is held up.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="CommandResult" id="30">
    <field name="accepted" id="1" type="Bool"/>
    <field name="inDoubt" id="3" type="Bool" description="It is not confirmed, but some or all of it may stand."/>
    <data name="message" id="2" type="Text"/>
  </sbe:message>
  <sbe:message name="OverrideState" id="131">
    <field name="forcedEpoch" id="1" type="int32" description="The epoch that the last override began, or 0."/>
    <field name="pending" id="2" type="Bool" description="An override may yet be used, or that epoch may not be on the disk yet."/>
    <field name="promised" id="3" type="int32" sinceVersion="7" description="No later primary can have a lower epoch."/>
    <data name="unreachedKeepers" id="4" type="Text" sinceVersion="8" description="The names of the gateways for which a Resume would be refused, between spaces."/>
  </sbe:message>
  <sbe:message name="FilePart" id="31" description="Each part starts where the last one ended.">
    <field name="fileLength" id="1" type="int64"/>
    <data name="bytes" id="3" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Credit" id="32" description="How many of this link's attempts the replica has released so far. A gateway keeps the rest within a window for each kind.">
    <field name="orders" id="1" type="int64" description="New orders and replaces."/>
    <field name="urgent" id="2" type="int64" description="Cancels and reduces."/>
  </sbe:message>
  <sbe:message name="ShardRules" id="33" description="A link that follows gets all rate limits at once, with all definitions unless its Follow knew them, and the new definitions and all rate limits before the event of each change.">
    <field name="position" id="1" type="int64" description="Where they were true."/>
    <field name="lastRetiredInstrument" id="3" type="int32" description="Of a seeded shard: the highest ID that has had an action and is not listed."/>
    <field name="omittedHash" id="4" type="int64" description="Of the definitions that this leaves out, or 0."/>
    <field name="definitionsHash" id="5" type="int64" description="Of those and its own."/>
    <data name="settings" id="2" type="Bytes" description="Setting.encode"/>
  </sbe:message>
  <sbe:message name="Filtered" id="34" description="All later Events and HistoryPages obey that Filter.">
    <field name="version" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Fresh" id="35">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64" description="Matched here. It covers all that was acked anywhere before the QueryFresh came."/>
  </sbe:message>
  <sbe:message name="Sessions" id="55">
    <field name="request" id="1" type="int64"/>
    <data name="records" id="2" type="Bytes" description="SessionRecord.write, for each key or value of the request"/>
  </sbe:message>
  <sbe:message name="LaterGeneration" id="176" description="The session's connections with a lower generation are over. It comes before the Reject of such an attempt, and whenever one of them has been named.">
    <field name="session" id="1" type="int32"/>
    <field name="generation" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Guarded" id="174" description="The grace period that a connection has asked for is final.">
    <field name="connection" id="1" type="int64"/>
    <field name="graceMs" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="Unguarded" id="175" description="The journal lacks a connection's grace period, or its Presence could not be judged. The gateway may name it again.">
    <field name="connection" id="1" type="int64"/>
    <field name="disconnect" id="2" type="int64" description="With the highest value, naming it again would not help. Otherwise 0, or at feature level 8 the position that its request must name."/>
  </sbe:message>
  <sbe:message name="GuardAnswer" id="431" sinceVersion="9" description="To a GuardRequest, once what came of it is final.">
    <field name="session" id="1" type="int32"/>
    <field name="request" id="2" type="int64"/>
    <field name="graceMs" id="3" type="int32" description="The period in force for tied orders, or 0. With -1, the request could not be judged and is to be sent again."/>
  </sbe:message>
  <sbe:message name="Ranks" id="178" description="Final.">
    <field name="request" id="1" type="int64"/>
    <data name="rankings" id="2" type="Bytes" description="Ranking.write, for each of the request"/>
  </sbe:message>
  <sbe:message name="Ambiguous" id="110" description="In place of a Reject, for an amendment that may mean another order than its sender did. Its own ID is unused.">
    <field name="attempt" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Undecided" id="196" description="In place of a Reject, for a resubmission whose lookup was given up. Its ID may have an outcome.">
    <field name="attempt" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="DiskIsBusy" id="450" sinceVersion="9" description="The attempt's lookup waits behind many of its firm's. Its answer follows.">
    <field name="attempt" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="OpenAmong" id="452" sinceVersion="9" description="By whatever the replica has matched, so it is only a hint.">
    <field name="request" id="2" type="int64"/>
    <data name="flags" id="1" type="Bytes" description="A byte for each order: 1 if it is open, and else 0"/>
  </sbe:message>
  <sbe:message name="Define" id="60" description="A gateway offers the primary what its shard lacks of the directory. There is no answer but ShardRules.">
    <data name="definitions" id="1" type="Bytes" description="Setting.encode, of definitions"/>
  </sbe:message>
  <sbe:message name="Heeds" id="320" description="Later requests on this link were let in by this much of the shard's directory. The primary refuses those of a firm that has lost a key or an account since.">
    <field name="changes" id="1" type="int32"/>
    <field name="revocations" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="HasVenueFile" id="140" description="A gateway says which venue file it has, on each link and after each change.">
    <field name="fingerprint" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="QueryOtherFiles" id="141" description="Answered by CommandResult. Its message names the engine and the gateways, with spaces between, whose venue file is not this one.">
    <field name="fingerprint" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="QueryLevels" id="200" description="Answered by Levels.">
  </sbe:message>
  <sbe:message name="Levels" id="201" description="Its header's version is the highest feature level that the engine knows.">
    <field name="inForce" id="1" type="int32"/>
    <field name="oldestGateway" id="2" type="int32" description="The highest that all gateways with a link know, or 0 if there is none."/>
  </sbe:message>

  <!-- Between a replica and a keeper of pledges in its site. -->
  <sbe:message name="KeeperHello" id="400" description="In place of Hello. Only the next two messages follow it.">
    <field name="venueId" id="1" type="int64"/>
    <field name="shard" id="2" type="int32"/>
    <field name="sharesMachine" id="3" type="Bool"/>
    <data name="name" id="4" type="Text" description="Its node's."/>
    <data name="address" id="5" type="Text"/>
  </sbe:message>
  <sbe:message name="AskKeeper" id="401" description="Repeated as a heartbeat. Every keeper answers, but only the one that has had this nonce rules.">
    <field name="keeper" id="1" type="int64"/>
    <field name="pledge" id="2" type="int64"/>
    <field name="wanted" id="3" type="Ruling"/>
    <field name="incarnation" id="4" type="int32" description="The last forced epoch that the replica knows of."/>
    <field name="tenancies" id="5" type="BySite" description="The highest that it knows each seat to have had."/>
    <field name="life" id="6" type="int64" sinceVersion="9" description="The replica's, or -1 for any one. A sealed pledge is broken only for a life that alone had it sealed."/>
  </sbe:message>
  <sbe:message name="KeeperRuling" id="402">
    <field name="keeper" id="1" type="int64" description="The sender's nonce."/>
    <field name="pledge" id="2" type="int64"/>
    <field name="ruling" id="3" type="Ruling" description="What the first to ask about that pledge wanted."/>
    <field name="knowsLaterTenant" id="4" type="Bool" sinceVersion="9" description="It has read or been told of one that the question lacks."/>
  </sbe:message>
</sbe:messageSchema>
