<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="halyard.replication.sbe" id="3" version="9" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="Bytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <type name="BySite" primitiveType="int32" length="3"/>
    <enum name="Bool" encodingType="uint8">
      <validValue name="NO">0</validValue>
      <validValue name="YES">1</validValue>
    </enum>
    <enum name="Role" encodingType="uint8">
      <validValue name="BACKUP">0</validValue>
      <validValue name="CANDIDATE">1</validValue>
      <validValue name="FETCHING">2</validValue>
      <validValue name="PRIMARY">3</validValue>
    </enum>
    <enum name="Stream" encodingType="uint8" description="LEAD is a primary's whole journal, VOTE a voter's up to its promised end, and FINAL anyone's final batches.">
      <validValue name="NONE">0</validValue>
      <validValue name="LEAD">1</validValue>
      <validValue name="VOTE">2</validValue>
      <validValue name="FINAL">3</validValue>
    </enum>
    <enum name="PledgeStep" encodingType="uint8" description="OFFER gives a pledge. REDEEM says that an earlier life's still stands. END asks the holder to let go of one.">
      <validValue name="NONE">0</validValue>
      <validValue name="OFFER">1</validValue>
      <validValue name="REDEEM">2</validValue>
      <validValue name="END">3</validValue>
    </enum>
  </types>
  <sbe:message name="PeerHello" id="7" description="The dialling replica's first frame. Releases that must not link knew it as 1 or 5, so they refuse it.">
    <field name="venueId" id="1" type="int64"/>
    <field name="shardCount" id="2" type="int32"/>
    <field name="shard" id="3" type="int32"/>
    <field name="site" id="4" type="uint8"/>
    <field name="lane" id="5" type="uint8" sinceVersion="3" description="0 for the link itself, or which of its lanes this connection is."/>
    <field name="linkNonce" id="6" type="int64" sinceVersion="3" description="The same for a link and its lanes."/>
    <field name="tenancy" id="7" type="int32"/>
  </sbe:message>
  <sbe:message name="Status" id="2" description="All that a replica has to say: heartbeat, confirmation, poll, request and promise. Sent on every change.">
    <field name="role" id="1" type="Role"/>
    <field name="recovering" id="2" type="Bool"/>
    <field name="incomplete" id="3" type="Bool" description="The folder was empty or damaged."/>
    <field name="holdsActions" id="4" type="Bool"/>
    <field name="promised" id="5" type="int32"/>
    <field name="epoch" id="6" type="int32" description="The one that it follows, asks for or leads."/>
    <field name="incarnation" id="7" type="int32"/>
    <field name="silenceNs" id="8" type="int64" description="Since it last heard the owner of its promised epoch lead or campaign."/>
    <field name="nonce" id="9" type="int64" description="New for each start of the process."/>
    <field name="nonceHeard" id="10" type="int64" description="The receiver's."/>
    <field name="journalStart" id="11" type="int64"/>
    <field name="journalEnd" id="12" type="int64"/>
    <field name="knownFinal" id="13" type="int64"/>
    <field name="synced" id="14" type="int64" description="From a backup: only what counts toward finality in its epoch."/>
    <field name="startRecordEnd" id="15" type="int64" description="From a primary."/>
    <field name="relaxed" id="16" type="Bool" description="From a primary: finality isn't waiting for the receiver."/>
    <field name="campaign" id="17" type="int64" description="From a candidate: the request's nonce."/>
    <field name="voteCampaign" id="18" type="int64" description="The request that it has promised, once all is synced, or 0."/>
    <field name="voteEnd" id="19" type="int64"/>
    <field name="voteChecksum" id="20" type="int32"/>
    <field name="voteEpoch" id="21" type="int32"/>
    <field name="voteRecovering" id="22" type="Bool"/>
    <field name="successor" id="23" type="uint8" description="The site that it has just handed over to, or 255."/>
    <field name="pinned" id="24" type="Bool" description="An operator chose the successor."/>
    <field name="waived" id="25" type="uint8" description="The site that an operator lets it go on without, or 255."/>
    <field name="wanted" id="26" type="Stream" description="What it wants from the receiver."/>
    <field name="rewinds" id="27" type="int32" description="Raised to have the stream start again from received."/>
    <field name="received" id="28" type="int64"/>
    <field name="appendLimit" id="29" type="int64"/>
    <field name="matched" id="30" type="int64" description="How far its matcher has come."/>
    <field name="markPosition" id="31" type="int64" description="Its latest mark, for comparing states."/>
    <field name="markDigest" id="32" type="int64"/>
    <field name="diskLow" id="33" type="Bool" sinceVersion="1" description="Its disk is nearly full."/>
    <field name="proposedAfterEpoch" id="34" type="int32" sinceVersion="2" description="In a proposal to this peer, the epoch of the last batch before the start record. Otherwise 0."/>
    <field name="parcelsTaken" id="35" type="int64" sinceVersion="3"/>
    <field name="parcelsArrived" id="38" type="int64" description="Those beyond the taken ones wait for room in its journal."/>
    <field name="parcelLimit" id="39" type="int64" description="The offset that parcels may not pass."/>
    <field name="readRound" id="36" type="int64" sinceVersion="4" description="Raised for each query that must be fresh."/>
    <field name="readRoundHeard" id="37" type="int64" sinceVersion="4" description="The receiver's."/>
    <field name="orderCapacity" id="50" type="int64" sinceVersion="4" description="The resting orders that its memory has room for."/>
    <field name="openOrders" id="51" type="int64" sinceVersion="4"/>
    <field name="cancelRoomBytes" id="52" type="int64" sinceVersion="4" description="How much more its disk may take of cancels."/>
    <field name="preparing" id="53" type="Bool" sinceVersion="4" description="It will ask for its promised epoch once its disk has the promise."/>
    <field name="voteOwed" id="54" type="Bool" sinceVersion="4" description="It has promised the receiver's request, and the vote waits for its disk."/>
    <field name="diskWaitNs" id="55" type="int64" sinceVersion="4" description="How long its disk has lately kept it waiting."/>
    <field name="gateways" id="56" type="int32" sinceVersion="4" description="How many gateways have a link to it."/>
    <field name="life" id="70" type="int64" sinceVersion="4" description="The nonce of its last start that no witness covered."/>
    <field name="lifeClaimed" id="71" type="Bool" sinceVersion="4" description="It has only its witness's word that this life is its latest."/>
    <field name="lifeHeard" id="72" type="int64" sinceVersion="4" description="The receiver's latest that was more than claimed."/>
    <field name="followsOnly" id="80" type="Bool" sinceVersion="4" description="It votes and confirms, but lacks older events and so can't lead."/>
    <field name="unfit" id="90" type="Bool" description="As the primary it would keep orders waiting, so it leads only if no peer can."/>
    <field name="run" id="100" type="int32" description="The number of the last run that its folder knows of."/>
    <field name="runHeard" id="101" type="int32" description="The highest that it has heard of the receiver."/>
    <field name="thirdsRun" id="102" type="int32" description="The same of the third replica."/>
    <field name="disputed" id="103" type="Bool" description="Its state differed from a peer's with no third to ask, and none has agreed with it since."/>
    <field name="wallMicros" id="110" type="int64" sinceVersion="7" description="Its own machine's time of day."/>
    <field name="runStored" id="111" type="int32" sinceVersion="7" description="The receiver's highest run that is on its disk."/>
    <field name="copiedFrom" id="112" type="uint8" sinceVersion="7" description="One more than the site whose checkpoint it took, until the third has agreed with it. Otherwise 0."/>
    <field name="restDigest" id="113" type="int64" sinceVersion="7" description="Of its state at its last start record or quiet spell, or 0."/>
    <field name="agreedMicros" id="114" type="int64" description="The time of day that two sites last agreed on, run on to now, or 0."/>
    <field name="hearsThird" id="130" type="Bool" description="It has lately heard the third replica."/>
    <field name="tenancy" id="140" type="int32" description="Its own, by its venue file."/>
    <field name="tenancies" id="141" type="BySite" description="The highest that it knows each seat to have had."/>
    <field name="isHeartbeat" id="150" type="Bool" description="It is steady, and has nothing to say that can't wait for the receiver's next decision."/>
    <field name="warming" id="160" type="Bool" description="Its process is still warming up, or its data disk is slow, so no shard comes home to it."/>
    <field name="diskStuck" id="180" type="Bool" sinceVersion="9" description="Its disk has finished no sync for seconds, so it counts as a lost site."/>
    <field name="sentNs" id="170" type="int64" sinceVersion="9" description="On its own monotonic clock."/>
    <field name="sentNsHeard" id="171" type="int64" sinceVersion="9" description="That of the receiver's last status on this link, or 0."/>
    <field name="getsBacklog" id="172" type="Bool" sinceVersion="9" description="Bytes keep coming by the link, and the receiver's statuses wait behind them."/>
    <field name="getsParcels" id="173" type="Bool" sinceVersion="9" description="Bytes keep coming by the lanes."/>
    <field name="witnessedMicros" id="190" type="int64" sinceVersion="9" description="The agreed time that its witness kept from before this start, run on to now, or 0."/>
  </sbe:message>
  <sbe:message name="Advance" id="5" description="The last Status on this link still holds, but for these of its fields.">
    <field name="journalEnd" id="1" type="int64"/>
    <field name="knownFinal" id="2" type="int64"/>
    <field name="synced" id="3" type="int64"/>
    <field name="received" id="4" type="int64"/>
    <field name="appendLimit" id="5" type="int64"/>
    <field name="matched" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="HeldUp" id="6" description="The only message on a sentry's lane: the sender's process runs, and its last Status stands.">
    <field name="isSo" id="1" type="Bool" description="NO only keeps the lane in use."/>
  </sbe:message>
  <sbe:message name="Entries" id="3">
    <field name="stream" id="1" type="Stream"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="rewinds" id="3" type="int32"/>
    <field name="journalOffset" id="4" type="int64"/>
    <data name="batches" id="5" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Parcel" id="4" sinceVersion="3" description="An Entries of final batches on a lane. An empty one on the link marks where the Entries change from the link to the lanes, or back.">
    <field name="sequence" id="1" type="int64" description="From 1 for each link. 0 only keeps a lane in use."/>
    <data name="zstd" id="2" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Errand" id="8" description="A backup passes on the request of a gateway that is cut off from the primary, or the primary answers it.">
    <field name="number" id="1" type="int64" description="The backup's own, and echoed."/>
    <field name="isAnswer" id="2" type="uint8"/>
    <data name="body" id="3" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Pledge" id="12" description="Where the sender stands on pledges between the two. Sent ahead of the Status, on every change.">
    <field name="step" id="1" type="PledgeStep"/>
    <field name="pledge" id="2" type="int64" description="The ID that the step is about."/>
    <field name="keeper" id="3" type="int64" description="In an offer: the keeper's nonce."/>
    <field name="nonceHeard" id="4" type="int64" description="In an offer: the receiver's."/>
    <field name="promised" id="5" type="int32" description="In an offer: as the sender stood when it was bound, like the next two."/>
    <field name="lastEpoch" id="6" type="int32"/>
    <field name="journalEnd" id="7" type="int64"/>
    <field name="held" id="8" type="int64" description="The receiver's pledge that it holds, or 0."/>
    <field name="heldKeeper" id="9" type="int64"/>
    <field name="released" id="10" type="int64" description="Echoes an END."/>
    <field name="shuns" id="11" type="Bool" description="It is pledged to the third, and sends this as its heartbeat in place of a Status."/>
    <field name="lifeHeard" id="13" type="int64" description="As in a Status, if either shuns the other."/>
  </sbe:message>
</sbe:messageSchema>
