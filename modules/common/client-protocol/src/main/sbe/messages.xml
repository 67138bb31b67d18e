<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="halyard.clientprotocol.sbe" id="1" version="5" byteOrder="littleEndian">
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
    <composite name="Text">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <composite name="Id">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="US-ASCII"/>
    </composite>
    <enum name="Bool" encodingType="uint8">
      <validValue name="NO">0</validValue>
      <validValue name="YES">1</validValue>
    </enum>
    <enum name="OriginCode" encodingType="uint8">
      <validValue name="HOLDER">0</validValue>
      <validValue name="OTHER">1</validValue>
      <validValue name="OWN">2</validValue>
    </enum>
    <enum name="KindCode" encodingType="uint8">
      <validValue name="NEW">0</validValue>
      <validValue name="CANCEL">1</validValue>
      <validValue name="REDUCE">2</validValue>
      <validValue name="REPLACE">3</validValue>
      <validValue name="BID" sinceVersion="4">4</validValue>
      <validValue name="OFFER" sinceVersion="4">5</validValue>
      <validValue name="TRIGGER" sinceVersion="4">6</validValue>
      <validValue name="CUT" sinceVersion="4">7</validValue>
    </enum>
    <enum name="SideCode" encodingType="uint8">
      <validValue name="BUY">0</validValue>
      <validValue name="SELL">1</validValue>
    </enum>
    <enum name="TimeInForceCode" encodingType="uint8">
      <validValue name="GTC">0</validValue>
      <validValue name="IOC">1</validValue>
      <validValue name="FOK">2</validValue>
      <validValue name="POST">3</validValue>
      <validValue name="DAY" sinceVersion="3">4</validValue>
      <validValue name="DAY_POST" sinceVersion="3">5</validValue>
    </enum>
    <enum name="RoleCode" encodingType="uint8">
      <validValue name="TRADING">0</validValue>
      <validValue name="READ_ONLY">1</validValue>
      <validValue name="MARKET_DATA">2</validValue>
      <validValue name="CLEARING">3</validValue>
    </enum>
    <enum name="SiteCode" encodingType="uint8">
      <validValue name="NORTH">0</validValue>
      <validValue name="SOUTH">1</validValue>
      <validValue name="WEST">2</validValue>
      <validValue name="NONE">3</validValue>
    </enum>
    <enum name="OutcomeCode" encodingType="uint8">
      <validValue name="RESTED">0</validValue>
      <validValue name="TRADED">1</validValue>
      <validValue name="CANCELLED">2</validValue>
      <validValue name="CANCELLED_UNFILLED">3</validValue>
      <validValue name="CANCELLED_SELF_TRADE">4</validValue>
      <validValue name="CANCELLED_ON_ARRIVAL">5</validValue>
      <validValue name="RESERVED">6</validValue>
      <validValue name="REFUSED_WOULD_CROSS">7</validValue>
      <validValue name="REFUSED_NO_OPEN_ORDER">8</validValue>
      <validValue name="REFUSED_HALTED">9</validValue>
      <validValue name="REFUSED_CANCEL_ONLY">10</validValue>
      <validValue name="REFUSED_BLOCKED">11</validValue>
      <validValue name="REFUSED_TOO_LARGE">12</validValue>
      <validValue name="REFUSED_PRICE_BAND">13</validValue>
      <validValue name="PARKED" sinceVersion="4">14</validValue>
      <validValue name="REFUSED_PHASE" sinceVersion="4">15</validValue>
      <validValue name="REFUSED_EXPIRED" sinceVersion="4">16</validValue>
      <validValue name="REFUSED_STOP_PRICE" sinceVersion="4">17</validValue>
      <validValue name="REFUSED_FROZEN" sinceVersion="4">18</validValue>
      <validValue name="REFUSED_RISK" sinceVersion="4">19</validValue>
      <validValue name="REFUSED_TOO_MANY" sinceVersion="4">20</validValue>
    </enum>
    <enum name="CauseCode" encodingType="uint8">
      <validValue name="OVERLOAD">0</validValue>
      <validValue name="NO_PRIMARY">1</validValue>
      <validValue name="EPOCH_ENDED">2</validValue>
      <validValue name="UNREACHABLE">3</validValue>
      <validValue name="DISK_FULL">4</validValue>
      <validValue name="RATE_LIMIT">5</validValue>
      <validValue name="BOOK_FULL" sinceVersion="3">6</validValue>
      <validValue name="RECOVERING" sinceVersion="4">7</validValue>
    </enum>
    <enum name="CancelCauseCode" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="MASS_CANCEL">1</validValue>
      <validValue name="DISCONNECT">2</validValue>
      <validValue name="BLOCK">3</validValue>
      <validValue name="END_OF_DAY" sinceVersion="3">4</validValue>
      <validValue name="EXPIRY" sinceVersion="4">5</validValue>
      <validValue name="END_OF_AUCTION" sinceVersion="4">6</validValue>
      <validValue name="PROTECTION" sinceVersion="4">7</validValue>
      <validValue name="OPERATOR" sinceVersion="4">8</validValue>
      <validValue name="DELISTING" sinceVersion="4">9</validValue>
      <validValue name="SELF_TRADE" sinceVersion="4">10</validValue>
      <validValue name="REQUOTE" sinceVersion="4">11</validValue>
    </enum>
    <enum name="SelfTradeCode" encodingType="uint8">
      <validValue name="CANCEL_INCOMING">0</validValue>
      <validValue name="CANCEL_RESTING">1</validValue>
      <validValue name="CANCEL_BOTH">2</validValue>
      <validValue name="DECREMENT">3</validValue>
    </enum>
    <enum name="PhaseCode" encodingType="uint8">
      <validValue name="CONTINUOUS">0</validValue>
      <validValue name="OPENING">1</validValue>
      <validValue name="REOPENING">2</validValue>
      <validValue name="CLOSING">3</validValue>
      <validValue name="VOLATILITY">4</validValue>
      <validValue name="HELD">5</validValue>
    </enum>
    <enum name="TradingStateCode" encodingType="uint8">
      <validValue name="OPEN">0</validValue>
      <validValue name="CANCEL_ONLY">1</validValue>
      <validValue name="HALTED">2</validValue>
    </enum>
    <enum name="RiskChangeCode" encodingType="uint8" sinceVersion="4">
      <validValue name="LIMIT">0</validValue>
      <validValue name="REMOVE_LIMIT">1</validValue>
      <validValue name="BLOCK">2</validValue>
      <validValue name="UNBLOCK">3</validValue>
      <validValue name="PROTECT">4</validValue>
      <validValue name="UNFREEZE">5</validValue>
    </enum>
    <enum name="ScopeCode" encodingType="uint8">
      <validValue name="ACCOUNT">0</validValue>
      <validValue name="SESSION">1</validValue>
      <validValue name="FIRM">2</validValue>
      <validValue name="QUOTES" sinceVersion="4">3</validValue>
    </enum>
    <enum name="StatusCode" encodingType="uint8">
      <validValue name="UNKNOWN">0</validValue>
      <validValue name="OPEN">1</validValue>
      <validValue name="FILLED">2</validValue>
      <validValue name="CANCELLED">3</validValue>
      <validValue name="REFUSED">4</validValue>
      <validValue name="RESERVED">5</validValue>
      <validValue name="QUOTE" sinceVersion="4">6</validValue>
    </enum>
    <enum name="FeedEventCode" encodingType="uint8">
      <validValue name="ADD">0</validValue>
      <validValue name="REMOVE">1</validValue>
      <validValue name="RESIZE">2</validValue>
      <validValue name="TRADE">3</validValue>
    </enum>
    <enum name="NoticeCode" encodingType="uint8">
      <validValue name="INDICATIVE">0</validValue>
      <validValue name="OPENING_PRICE">1</validValue>
      <validValue name="REOPENING_PRICE">2</validValue>
      <validValue name="CLOSING_PRICE">3</validValue>
      <validValue name="BUST">4</validValue>
      <validValue name="DELISTED">5</validValue>
    </enum>
    <enum name="CloseCode" encodingType="uint8">
      <validValue name="MALFORMED">0</validValue>
      <validValue name="BAD_KEY">1</validValue>
      <validValue name="BAD_CURSOR">2</validValue>
      <validValue name="TOO_SLOW">3</validValue>
      <validValue name="SILENT">4</validValue>
      <validValue name="SUPERSEDED">5</validValue>
      <validValue name="UNAVAILABLE">6</validValue>
    </enum>
  </types>

  <!-- From a client. -->
  <sbe:message name="Logon" id="1" description="The first frame.">
    <field name="session" id="1" type="uint16" description="The session's durable name within the firm. With 0 there are no actions and no reports."/>
    <field name="startedMicros" id="9" type="int64" description="Any value but 0 asks for Earlier. A block of 2 bytes leaves it out."/>
    <field name="defersStart" id="10" type="Bool" sinceVersion="4" description="The shards that have no cursor wait for a StartFrom."/>
    <field name="listingDigest" id="25" type="int64" sinceVersion="4" description="Of the Listing frames of an earlier logon, or 0. If they still hold, none is sent."/>
    <field name="lastGeneration" id="26" type="int64" sinceVersion="4" description="That of this program's last connection, or 0. A Generation must then follow."/>
    <field name="wantsGeneration" id="27" type="Bool" sinceVersion="4" description="The client has none yet, and asks for a GenerationOffer."/>
    <field name="ageMicros" id="160" type="int64" sinceVersion="4" description="Ignored."/>
    <field name="sharesSession" id="161" type="Bool" sinceVersion="5" description="This connection acts beside the session's others, with no order between them."/>
    <field name="startsLate" id="162" type="Bool" sinceVersion="5" description="A shard that is away and has no cursor starts when it is back."/>
    <field name="programName" id="163" type="int64" sinceVersion="5" description="Drawn at random, above 0, and given in each of the program's logons. Otherwise the gateway draws one for this connection."/>
    <group name="cursors" id="2" description="Where to resume the reports. A shard that is left out starts from now.">
      <field name="shard" id="3" type="uint16"/>
      <field name="position" id="4" type="int64" description="All of the session's reports up to this position have been received."/>
      <field name="reportNumber" id="5" type="int64" description="Reports up to this number are skipped too. 0 if none is known."/>
      <field name="era" id="7" type="uint16" description="Of the history that the cursor comes from."/>
      <field name="seen" id="8" type="int64" description="The highest position that the client has been told anything of."/>
    </group>
    <data name="key" id="6" type="Text"/>
  </sbe:message>
  <sbe:message name="Generation" id="15" sinceVersion="4" description="Follows Logon, before any order. It has no answer.">
    <field name="generation" id="1" type="int64" description="1 to 2^62, and above that of each connection that the session has left."/>
    <field name="ageMicros" id="2" type="int64" description="Ignored."/>
  </sbe:message>
  <sbe:message name="Ping" id="2" description="Sent at least once a second.">
  </sbe:message>
  <sbe:message name="Poll" id="12" sinceVersion="4" description="A Ping that gets one Heartbeat, and stops the others until any other frame.">
  </sbe:message>
  <sbe:message name="Submit" id="3" description="One attempt at an action. Fields that its kind doesn't use are ignored.">
    <field name="request" id="1" type="int64" description="Echoed in its answer."/>
    <field name="price" id="2" type="int64" description="In ticks. 0 on a new order means a market order."/>
    <field name="quantity" id="3" type="int64"/>
    <field name="account" id="4" type="int32"/>
    <field name="instrument" id="5" type="int32"/>
    <field name="kind" id="6" type="KindCode"/>
    <field name="side" id="7" type="SideCode"/>
    <field name="timeInForce" id="8" type="TimeInForceCode"/>
    <field name="resubmission" id="9" type="Bool" description="An earlier attempt with this ID may have been sequenced."/>
    <field name="deadlineNs" id="12" type="int64" sinceVersion="3" description="By the gateway's clock, or 0 for none. A NEW or REPLACE is not sequenced after it."/>
    <field name="attemptTag" id="13" type="int32" sinceVersion="4" description="Below 2^29. It is journaled with the action. With 0 the gateway picks one."/>
    <data name="clientId" id="10" type="Id"/>
    <data name="refId" id="11" type="Id"/>
  </sbe:message>
  <sbe:message name="SubmitWithTerms" id="120" sinceVersion="4" description="A Submit with five more fields. Of those, a REPLACE may have only the stop price.">
    <field name="request" id="1" type="int64"/>
    <field name="price" id="2" type="int64"/>
    <field name="quantity" id="3" type="int64"/>
    <field name="account" id="4" type="int32"/>
    <field name="instrument" id="5" type="int32"/>
    <field name="kind" id="6" type="KindCode"/>
    <field name="side" id="7" type="SideCode"/>
    <field name="timeInForce" id="8" type="TimeInForceCode"/>
    <field name="resubmission" id="9" type="Bool"/>
    <field name="deadlineNs" id="12" type="int64"/>
    <field name="attemptTag" id="13" type="int32"/>
    <field name="stopPrice" id="14" type="int64" description="In ticks, or 0."/>
    <field name="peak" id="15" type="int64" description="The most that an iceberg shows, or 0."/>
    <field name="expiresMicros" id="16" type="int64" description="Since 1970, or 0. The time in force must be GTC."/>
    <field name="selfTrade" id="17" type="SelfTradeCode"/>
    <field name="auctionOnly" id="18" type="Bool" description="The time in force must be GTC."/>
    <data name="clientId" id="10" type="Id"/>
    <data name="refId" id="11" type="Id"/>
  </sbe:message>
  <sbe:message name="MassQuote" id="121" sinceVersion="4" description="Each entry is an attempt of its own, and is answered as a Submit is.">
    <field name="account" id="1" type="int32"/>
    <field name="resubmission" id="2" type="Bool"/>
    <group name="entries" id="3" description="1 to 100, each of another instrument.">
      <field name="request" id="4" type="int64"/>
      <field name="deadlineNs" id="5" type="int64"/>
      <field name="bidPrice" id="6" type="int64"/>
      <field name="bidQuantity" id="7" type="int64" description="What is to be open. 0 removes the side."/>
      <field name="offerPrice" id="8" type="int64"/>
      <field name="offerQuantity" id="9" type="int64"/>
      <field name="instrument" id="10" type="int32"/>
      <field name="attemptTag" id="11" type="int32"/>
    </group>
    <data name="clientId" id="12" type="Id"/>
  </sbe:message>
  <sbe:message name="OrderStatusRequest" id="4">
    <field name="request" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
    <field name="instrument" id="3" type="int32"/>
    <data name="clientId" id="4" type="Id"/>
  </sbe:message>
  <sbe:message name="OpenOrdersRequest" id="5" description="Answered by OpenOrders from every shard concerned.">
    <field name="request" id="1" type="int64"/>
    <field name="account" id="2" type="int32" description="0 means all of the firm's, and -1 only this session's orders in them."/>
    <field name="instrument" id="3" type="int32" description="0 means all. With account -1, it stands for its whole shard."/>
  </sbe:message>
  <sbe:message name="Subscribe" id="6" description="Starts the public feed, in place of any earlier subscription on this connection.">
    <field name="request" id="1" type="int64"/>
    <field name="snapshot" id="2" type="Bool" description="Whether shards without a cursor start with a snapshot, or just from now."/>
    <group name="instruments" id="3" description="None means all.">
      <field name="instrument" id="4" type="int32"/>
    </group>
    <group name="cursors" id="5">
      <field name="shard" id="6" type="uint16"/>
      <field name="position" id="7" type="int64" description="All updates up to this position have been received."/>
      <field name="era" id="8" type="uint16" description="Of the history that the cursor comes from."/>
      <field name="seen" id="9" type="int64" description="The highest position that the client has been told anything of."/>
    </group>
  </sbe:message>
  <sbe:message name="Unsubscribe" id="7">
  </sbe:message>

  <sbe:message name="MassCancel" id="8" description="Answered by MassCancelled, or by a Reject, Invalid or Unknown. It is always safe to send again.">
    <field name="request" id="1" type="int64"/>
    <field name="target" id="2" type="int32" description="The account, the session's number, or 0 for the firm."/>
    <field name="instrument" id="3" type="int32" description="0 means all."/>
    <field name="scope" id="4" type="ScopeCode"/>
    <field name="attemptTag" id="6" type="int64" sinceVersion="5" description="Drawn at random, below 2^62. A resend with the same tag is no repeat."/>
    <data name="clientId" id="5" type="Id"/>
  </sbe:message>
  <sbe:message name="CancelOnDisconnect" id="9" description="Sent after each Logon, before any order. One that can't be honoured gets a Close.">
    <field name="graceMs" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="StartFrom" id="10" sinceVersion="4" description="Follows the LogonAccepted of a Logon with defersStart. The shards that had no cursor start from the first logon.">
    <field name="clockNs" id="1" type="int64" description="When the first logon was answered, on this gateway's clock, or 0 if that isn't known."/>
    <data name="firstLogon" id="2" type="Text" description="As its LogonAccepted had it."/>
  </sbe:message>
  <sbe:message name="Barrier" id="16" sinceVersion="5" description="Has this connection's generation journaled on a shard. Answered by BarrierPassed, or by a Reject or Invalid.">
    <field name="request" id="1" type="int64"/>
    <field name="shard" id="2" type="uint16"/>
  </sbe:message>
  <sbe:message name="ListingRequest" id="17" sinceVersion="5" description="Answered by ListingComplete, or by a Reject.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>

  <!-- From a gateway. -->
  <sbe:message name="Listing" id="20" description="Part of the listing, which comes before LogonAccepted. Each later listing follows too.">
    <group name="instruments" id="1">
      <field name="instrument" id="2" type="int32"/>
      <field name="tickDigits" id="4" type="int64" sinceVersion="3" description="The tick is this, divided by ten to the power of tickScale."/>
      <field name="lotDigits" id="5" type="int64" sinceVersion="3"/>
      <field name="tickScale" id="6" type="uint8" sinceVersion="3"/>
      <field name="lotScale" id="7" type="uint8" sinceVersion="3"/>
      <field name="shard" id="8" type="uint16" sinceVersion="4"/>
      <data name="symbol" id="3" type="Id"/>
    </group>
  </sbe:message>
  <sbe:message name="ListingComplete" id="58" sinceVersion="5" description="The Listings so far have every instrument that was listed before the ListingRequest was sent.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="LogonAccepted" id="21" description="A Heartbeat follows at once.">
    <field name="venueId" id="1" type="int64"/>
    <field name="firstAccount" id="2" type="int32"/>
    <field name="lastAccount" id="3" type="int32"/>
    <field name="shardCount" id="4" type="uint16"/>
    <field name="site" id="5" type="SiteCode"/>
    <field name="clockNs" id="6" type="int64" sinceVersion="3" description="The gateway's clock, which holds for this connection only."/>
    <field name="timeMicros" id="7" type="int64" sinceVersion="3" description="The time of day at the gateway, as in reports."/>
    <data name="firstLogon" id="8" type="Text" sinceVersion="4" description="For a later StartFrom. It is empty unless a shard starts from now."/>
  </sbe:message>
  <sbe:message name="Entitlements" id="45" sinceVersion="4" description="Comes just before LogonAccepted, which has only the lowest range.">
    <field name="role" id="1" type="RoleCode"/>
    <group name="accounts" id="2">
      <field name="first" id="3" type="int32"/>
      <field name="last" id="4" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="Cut" id="90" sinceVersion="4" description="Comes before a Close with BAD_CURSOR, for each shard whose cursor has seen past the point where an operator cut the history.">
    <field name="position" id="1" type="int64" description="What the client was told of later positions is void."/>
    <field name="timeMicros" id="2" type="int64" description="Of the last entry that was kept, or 0 if that isn't known."/>
    <field name="resumePosition" id="3" type="int64" description="With the next two, the cursor to log on with."/>
    <field name="resumeReportNumber" id="4" type="int64"/>
    <field name="resumeEra" id="5" type="uint16"/>
    <field name="shard" id="6" type="uint16"/>
    <field name="toldMicros" id="7" type="int64" description="Always 0."/>
  </sbe:message>
  <sbe:message name="LaterGeneration" id="55" sinceVersion="4" description="Only after a Generation: a shard has journaled a greater one. Close follows.">
    <field name="generation" id="1" type="int64"/>
    <field name="shard" id="2" type="uint16"/>
    <field name="isConnected" id="3" type="Bool" description="Always YES."/>
    <field name="startedEarlier" id="4" type="Bool" description="Always NO."/>
  </sbe:message>
  <sbe:message name="GenerationOffer" id="56" sinceVersion="4" description="Answers wantsGeneration: just before LogonAccepted or, if shard 0 had not answered by then, once it has. It counts when it is sent back in a Generation.">
    <field name="generation" id="1" type="int64" description="Add 1 for each further connection."/>
    <field name="fromEveryShard" id="2" type="Bool" description="Always YES."/>
  </sbe:message>
  <sbe:message name="BarrierPassed" id="57" sinceVersion="5" description="Final. From here on the shard takes only cancels from earlier connections.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64" description="Of this connection's generation."/>
    <field name="programPosition" id="3" type="int64" description="Of its program's first generation on the shard."/>
    <field name="shard" id="4" type="uint16"/>
    <field name="era" id="5" type="uint16"/>
  </sbe:message>
  <sbe:message name="Close" id="22" description="The last frame.">
    <field name="cause" id="1" type="CloseCode"/>
    <data name="reason" id="2" type="Text"/>
  </sbe:message>
  <sbe:message name="Heartbeat" id="23" description="Sent every 100 ms. It moves cursors on. A shard is left out until the gateway has heard from it, and has checked its cursor.">
    <field name="silenceMs" id="7" type="uint16" description="Since the gateway last read a frame from this connection."/>
    <field name="clockNs" id="9" type="int64" sinceVersion="3" description="The gateway's clock, which holds for this connection only."/>
    <group name="shards" id="1">
      <field name="shard" id="2" type="uint16"/>
      <field name="reportPosition" id="3" type="int64" description="All of the session's reports up to here have been sent."/>
      <field name="reportNumber" id="4" type="int64" description="The last one sent on this connection or named in the logon, or 0."/>
      <field name="feedPosition" id="5" type="int64" description="All updates up to here have been sent, or -1."/>
      <field name="reachable" id="6" type="Bool" description="Whether this gateway can send to the shard's primary."/>
      <field name="era" id="8" type="uint16" description="Of the history that these positions are in."/>
      <field name="guarded" id="10" type="Bool" sinceVersion="5" description="Whether the shard has journaled this connection's cancel-on-disconnect, and is reachable."/>
    </group>
  </sbe:message>
  <sbe:message name="Ack" id="24" description="Final. Its fillCount fills follow it, before any other ack from the shard of the same kind (repeat or not) but a CUT.">
    <field name="position" id="1" type="int64"/>
    <field name="reportNumber" id="2" type="int64" description="0 on a repeat, which is outside the session's stream."/>
    <field name="sequence" id="3" type="int64"/>
    <field name="timeMicros" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="openQuantity" id="6" type="int64"/>
    <field name="filledQuantity" id="7" type="int64"/>
    <field name="epoch" id="8" type="int32"/>
    <field name="account" id="9" type="int32"/>
    <field name="instrument" id="10" type="int32"/>
    <field name="fillCount" id="11" type="int32"/>
    <field name="kind" id="12" type="KindCode"/>
    <field name="outcome" id="13" type="OutcomeCode"/>
    <field name="repeat" id="14" type="Bool"/>
    <field name="cancelCause" id="17" type="CancelCauseCode" description="If clientId is empty: why the venue cancelled the order that refId names."/>
    <field name="request" id="18" type="int64" sinceVersion="4" description="Of the Submit that this answers, or the lowest int64."/>
    <field name="shard" id="19" type="uint16" sinceVersion="4"/>
    <field name="attemptTag" id="20" type="int32" sinceVersion="4" description="Of the attempt that was sequenced, or 0."/>
    <field name="origin" id="21" type="OriginCode" sinceVersion="5" description="Whose that attempt was."/>
    <data name="clientId" id="15" type="Id"/>
    <data name="refId" id="16" type="Id"/>
  </sbe:message>
  <sbe:message name="FillReport" id="25" description="Final.">
    <field name="position" id="1" type="int64"/>
    <field name="reportNumber" id="2" type="int64" description="0 on a repeat."/>
    <field name="sequence" id="3" type="int64" description="Of the action that caused the trade."/>
    <field name="timeMicros" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="openQuantity" id="8" type="int64" description="What the order had left to fill just after this trade."/>
    <field name="epoch" id="9" type="int32"/>
    <field name="account" id="10" type="int32"/>
    <field name="instrument" id="11" type="int32"/>
    <field name="fillIndex" id="12" type="int32" description="Among that action's fills, from 0."/>
    <field name="side" id="13" type="SideCode"/>
    <field name="maker" id="14" type="Bool"/>
    <field name="repeat" id="15" type="Bool"/>
    <field name="shard" id="17" type="uint16" sinceVersion="4"/>
    <data name="clientId" id="16" type="Id" description="The order's name: the ID of its new."/>
  </sbe:message>
  <sbe:message name="BustReport" id="122" sinceVersion="4" description="Final. An operator has undone one of the session's fills.">
    <field name="position" id="1" type="int64"/>
    <field name="reportNumber" id="2" type="int64"/>
    <field name="sequence" id="3" type="int64" description="The bust's own."/>
    <field name="timeMicros" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="tradeSequence" id="8" type="int64" description="With fillIndex and maker, it names the FillReport."/>
    <field name="epoch" id="9" type="int32"/>
    <field name="account" id="10" type="int32"/>
    <field name="instrument" id="11" type="int32"/>
    <field name="fillIndex" id="12" type="int32"/>
    <field name="side" id="13" type="SideCode"/>
    <field name="maker" id="14" type="Bool"/>
    <field name="shard" id="15" type="uint16"/>
    <data name="clientId" id="16" type="Id"/>
  </sbe:message>
  <sbe:message name="Reject" id="26" description="This attempt, or this query, was not sequenced and never will be. It may be sent again.">
    <field name="request" id="1" type="int64"/>
    <field name="retryAfterMs" id="2" type="int32"/>
    <field name="cause" id="3" type="CauseCode"/>
    <field name="trySite" id="4" type="SiteCode" description="A site that can reach the primary, or NONE."/>
  </sbe:message>
  <sbe:message name="Invalid" id="27" description="Malformed or not permitted. Not sequenced.">
    <field name="request" id="1" type="int64"/>
    <data name="reason" id="2" type="Text"/>
  </sbe:message>
  <sbe:message name="Unknown" id="28" description="The attempt's fate could not be learned in time. Resubmit its ID, or cancel it.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="OrderStatusReply" id="29">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="orderId" id="3" type="int64"/>
    <field name="price" id="4" type="int64" description="While open."/>
    <field name="openQuantity" id="5" type="int64"/>
    <field name="filledQuantity" id="6" type="int64"/>
    <field name="side" id="7" type="SideCode" description="While open."/>
    <field name="status" id="8" type="StatusCode"/>
    <field name="stopPrice" id="9" type="int64" sinceVersion="4" description="While it is parked."/>
    <field name="peak" id="10" type="int64" sinceVersion="4"/>
    <field name="expiresMicros" id="11" type="int64" sinceVersion="4"/>
    <field name="selfTrade" id="12" type="SelfTradeCode" sinceVersion="4"/>
    <field name="auctionOnly" id="13" type="Bool" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="OpenOrders" id="30" description="Part of one shard's answer, true at position.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="shard" id="3" type="uint16"/>
    <field name="last" id="4" type="Bool" description="No more parts follow from any shard."/>
    <group name="orders" id="5">
      <field name="orderId" id="6" type="int64"/>
      <field name="price" id="7" type="int64"/>
      <field name="openQuantity" id="8" type="int64"/>
      <field name="filledQuantity" id="9" type="int64"/>
      <field name="account" id="10" type="int32"/>
      <field name="instrument" id="11" type="int32"/>
      <field name="session" id="12" type="uint16"/>
      <field name="side" id="13" type="SideCode"/>
      <field name="stopPrice" id="15" type="int64" sinceVersion="4"/>
      <field name="peak" id="16" type="int64" sinceVersion="4"/>
      <field name="expiresMicros" id="17" type="int64" sinceVersion="4"/>
      <field name="selfTrade" id="18" type="SelfTradeCode" sinceVersion="4"/>
      <field name="auctionOnly" id="19" type="Bool" sinceVersion="4"/>
      <field name="quote" id="20" type="Bool" sinceVersion="4"/>
      <data name="clientId" id="14" type="Id"/>
    </group>
  </sbe:message>
  <sbe:message name="Subscribed" id="31" description="All feed messages after this one belong to the new subscription.">
    <field name="request" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="SnapshotPart" id="32" description="Part of one shard's books at position. Updates follow the last part. A first part voids any unfinished snapshot of the shard.">
    <field name="position" id="1" type="int64"/>
    <field name="shard" id="2" type="uint16"/>
    <field name="first" id="3" type="Bool"/>
    <field name="last" id="4" type="Bool"/>
    <field name="era" id="20" type="uint16"/>
    <group name="sequences" id="5" description="Instruments still at 0 are left out.">
      <field name="instrument" id="6" type="int32"/>
      <field name="sequence" id="7" type="int64"/>
    </group>
    <group name="orders" id="8" description="In no particular order.">
      <field name="orderId" id="9" type="int64"/>
      <field name="priority" id="10" type="int64" description="Within a price, lower trades first."/>
      <field name="price" id="11" type="int64"/>
      <field name="quantity" id="12" type="int64"/>
      <field name="instrument" id="13" type="int32"/>
      <field name="side" id="14" type="SideCode"/>
    </group>
  </sbe:message>
  <sbe:message name="FeedUpdate" id="33" description="The events of one sequence number, perhaps none. A long group comes in several parts.">
    <field name="position" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="timeMicros" id="3" type="int64"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="instrument" id="5" type="int32"/>
    <field name="last" id="6" type="Bool"/>
    <field name="shard" id="13" type="uint16" sinceVersion="4"/>
    <group name="events" id="7" description="ADD and RESIZE give the open quantity, and TRADE what the named resting order traded. REMOVE and RESIZE have price 0.">
      <field name="orderId" id="8" type="int64"/>
      <field name="price" id="9" type="int64"/>
      <field name="quantity" id="10" type="int64"/>
      <field name="kind" id="11" type="FeedEventCode"/>
      <field name="side" id="12" type="SideCode"/>
    </group>
  </sbe:message>
  <sbe:message name="FeedNotice" id="100" sinceVersion="4" description="News that changes no book, after the instrument's update with this sequence number. Fields that its kind doesn't use are 0.">
    <field name="position" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="timeMicros" id="3" type="int64"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="instrument" id="5" type="int32"/>
    <field name="kind" id="6" type="NoticeCode"/>
    <field name="shard" id="7" type="uint16"/>
    <field name="price" id="8" type="int64"/>
    <field name="quantity" id="9" type="uint64"/>
    <field name="demand" id="10" type="uint64"/>
    <field name="supply" id="11" type="uint64"/>
    <field name="bid" id="12" type="int64"/>
    <field name="offer" id="13" type="int64"/>
    <field name="tradeSequence" id="14" type="int64"/>
    <field name="fillIndex" id="15" type="int32"/>
  </sbe:message>
  <sbe:message name="FeedHeartbeat" id="34" description="Once a second, the latest sequence number of each subscribed instrument that had no update in it.">
    <group name="instruments" id="1">
      <field name="instrument" id="2" type="int32"/>
      <field name="sequence" id="3" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="MassCancelled" id="35" description="Final. None of the orders that it covered is open any more.">
    <field name="request" id="1" type="int64"/>
    <field name="repeat" id="2" type="Bool"/>
    <group name="shards" id="3">
      <field name="start" id="4" type="int64" description="Its position. It covers the orders sequenced before that."/>
      <field name="end" id="5" type="int64" description="The position by which they were all gone."/>
      <field name="cancelled" id="6" type="int64"/>
      <field name="epoch" id="7" type="int32"/>
      <field name="shard" id="8" type="uint16"/>
    </group>
  </sbe:message>
  <sbe:message name="SnapshotStatuses" id="36" sinceVersion="3" description="Between a snapshot's first and last part. Instruments that trade continuously without limits are left out.">
    <field name="shard" id="1" type="uint16"/>
    <group name="instruments" id="2">
      <field name="maxQuantity" id="3" type="int64"/>
      <field name="minPrice" id="4" type="int64"/>
      <field name="maxPrice" id="5" type="int64"/>
      <field name="instrument" id="6" type="int32"/>
      <field name="state" id="7" type="TradingStateCode"/>
      <field name="phase" id="8" type="PhaseCode" sinceVersion="4"/>
    </group>
  </sbe:message>
  <sbe:message name="FeedListed" id="37" sinceVersion="3" description="An instrument was listed here. An earlier Listing has its terms.">
    <field name="position" id="1" type="int64"/>
    <field name="timeMicros" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="instrument" id="4" type="int32"/>
    <field name="shard" id="5" type="uint16" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="FeedState" id="38" sinceVersion="3" description="An instrument's state and phase from here on.">
    <field name="position" id="1" type="int64"/>
    <field name="timeMicros" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="instrument" id="4" type="int32"/>
    <field name="state" id="5" type="TradingStateCode"/>
    <field name="shard" id="6" type="uint16" sinceVersion="4"/>
    <field name="phase" id="7" type="PhaseCode" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="FeedLimits" id="39" sinceVersion="3" description="An instrument's limits from here on. Each end is allowed, and the widest are 10^12 lots and 1 to 10^15 ticks.">
    <field name="position" id="1" type="int64"/>
    <field name="timeMicros" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="instrument" id="4" type="int32"/>
    <field name="maxQuantity" id="5" type="int64"/>
    <field name="minPrice" id="6" type="int64"/>
    <field name="maxPrice" id="7" type="int64"/>
    <field name="shard" id="8" type="uint16" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="Original" id="40" sinceVersion="3" description="The Ack that comes next is a repeat only because the session's reports are behind. Its ID was new.">
  </sbe:message>
  <sbe:message name="Earlier" id="41" sinceVersion="3" description="The Ack that comes next is a report that answers no request. Any attempt with its ID gets another answer. Only after a Logon with startedMicros.">
  </sbe:message>

  <!-- A firm's risk controls. Quantities are in lots, and 2^63 - 1 is no limit. -->
  <sbe:message name="RiskChangeRequest" id="140" sinceVersion="4" description="Answered by RiskChanged, or by a Reject, Invalid or Unknown. It is always safe to send again.">
    <field name="request" id="1" type="int64"/>
    <field name="maxLong" id="2" type="int64" description="For LIMIT, as is the next."/>
    <field name="maxShort" id="3" type="int64"/>
    <field name="maxVolume" id="4" type="int64" description="For PROTECT, as are the next three."/>
    <field name="maxNet" id="5" type="int64"/>
    <field name="windowMs" id="6" type="int32"/>
    <field name="freezeMs" id="7" type="int32" description="0 lasts until UNFREEZE."/>
    <field name="account" id="8" type="int32" description="For a limit, 0 is the firm's default."/>
    <field name="instrument" id="9" type="int32" description="0 means all."/>
    <field name="change" id="10" type="RiskChangeCode"/>
    <field name="attemptTag" id="12" type="int64" sinceVersion="5" description="Drawn at random, below 2^62. A resend with the same tag is no repeat."/>
    <data name="clientId" id="11" type="Id"/>
  </sbe:message>
  <sbe:message name="RiskChanged" id="141" sinceVersion="4" description="From the gateway. Final on every shard that it concerns.">
    <field name="request" id="1" type="int64"/>
    <field name="repeat" id="2" type="Bool" description="They all had it already, so nothing was changed now."/>
  </sbe:message>
  <sbe:message name="RiskRequest" id="142" sinceVersion="4" description="Answered by RiskReply, or by a Reject or Invalid.">
    <field name="request" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
    <field name="instrument" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="RiskReply" id="143" sinceVersion="4" description="From the gateway. True at position.">
    <field name="request" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="longUse" id="3" type="int64"/>
    <field name="shortUse" id="4" type="int64"/>
    <field name="maxLong" id="5" type="int64"/>
    <field name="maxShort" id="6" type="int64"/>
    <field name="operatorMaxLong" id="7" type="int64"/>
    <field name="operatorMaxShort" id="8" type="int64"/>
    <field name="maxVolume" id="9" type="int64"/>
    <field name="maxNet" id="10" type="int64"/>
    <field name="windowMs" id="11" type="int32"/>
    <field name="freezeMs" id="12" type="int32"/>
    <field name="blocked" id="13" type="Bool"/>
    <field name="blockedByOperator" id="14" type="Bool"/>
    <field name="hasProtection" id="15" type="Bool"/>
    <field name="frozen" id="16" type="Bool"/>
  </sbe:message>
</sbe:messageSchema>
