<?xml version="1.0" encoding="UTF-8"?>
<!-- The part of FIX 4.4 that Halyard speaks, in QuickFIX's format. docs/fix.md explains it.
     Tags from 20001 are the venue's own. Numbers of 64 bits are STRINGs, because an engine's INT may have only 32. -->
<fix major="4" minor="4">
  <header>
    <field name="BeginString" required="Y"/>
    <field name="BodyLength" required="Y"/>
    <field name="MsgType" required="Y"/>
    <field name="SenderCompID" required="Y"/>
    <field name="TargetCompID" required="Y"/>
    <field name="MsgSeqNum" required="Y"/>
    <field name="PossDupFlag" required="N"/>
    <field name="PossResend" required="N"/>
    <field name="SendingTime" required="Y"/>
    <field name="OrigSendingTime" required="N"/>
    <field name="OnBehalfOfCompID" required="N"/>
    <field name="OnBehalfOfSubID" required="N"/>
    <field name="DeliverToCompID" required="N"/>
    <field name="DeliverToSubID" required="N"/>
    <field name="OnBehalfOfLocationID" required="N"/>
    <field name="DeliverToLocationID" required="N"/>
  </header>
  <trailer>
    <field name="CheckSum" required="Y"/>
  </trailer>
  <messages>
    <message name="Heartbeat" msgtype="0" msgcat="admin">
      <field name="TestReqID" required="N"/>
    </message>
    <message name="TestRequest" msgtype="1" msgcat="admin">
      <field name="TestReqID" required="Y"/>
    </message>
    <message name="ResendRequest" msgtype="2" msgcat="admin">
      <field name="BeginSeqNo" required="Y"/>
      <field name="EndSeqNo" required="Y"/>
    </message>
    <message name="Reject" msgtype="3" msgcat="admin">
      <field name="RefSeqNum" required="Y"/>
      <field name="RefTagID" required="N"/>
      <field name="RefMsgType" required="N"/>
      <field name="SessionRejectReason" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="SequenceReset" msgtype="4" msgcat="admin">
      <field name="GapFillFlag" required="N"/>
      <field name="NewSeqNo" required="Y"/>
    </message>
    <message name="Logout" msgtype="5" msgcat="admin">
      <field name="Text" required="N"/>
    </message>
    <message name="Logon" msgtype="A" msgcat="admin">
      <field name="EncryptMethod" required="Y"/>
      <field name="HeartBtInt" required="Y"/>
      <field name="ResetSeqNumFlag" required="N"/>
      <field name="NextExpectedMsgSeqNum" required="N"/>
      <field name="Username" required="N"/>
      <field name="Password" required="N"/>
      <field name="ReplayAll" required="N"/>
      <field name="ExactCodes" required="N"/>
      <field name="CancelOnDisconnectMs" required="N"/>
      <field name="HistoryChanged" required="N"/>
      <field name="FirstLogon" required="N"/>
      <field name="OrderSession" required="N"/>
    </message>
    <message name="News" msgtype="B" msgcat="app">
      <field name="Headline" required="Y"/>
      <group name="LinesOfText" required="Y">
        <field name="Text" required="Y"/>
      </group>
      <field name="Shard" required="Y"/>
      <field name="Era" required="N"/>
      <field name="PreviousEra" required="N"/>
      <field name="Position" required="N"/>
      <field name="TimeMicros" required="N"/>
    </message>
    <message name="NewOrderSingle" msgtype="D" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="OrderQty" required="Y"/>
      <field name="OrdType" required="Y"/>
      <field name="Price" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="ExecInst" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="StopPx" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="ExpireTime" required="N"/>
      <field name="ExpireDate" required="N"/>
      <field name="SelfTradeMode" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="OrderCancelRequest" msgtype="F" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="FirstClOrdID" required="N"/>
      <field name="OrderID" required="N"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="N"/>
      <field name="OrderQty" required="N"/>
      <field name="ReduceQty" required="N"/>
      <field name="TransactTime" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="OrderCancelReplaceRequest" msgtype="G" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="FirstClOrdID" required="N"/>
      <field name="OrderID" required="N"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="N"/>
      <field name="OrderQty" required="Y"/>
      <field name="OrdType" required="Y"/>
      <field name="Price" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="ExecInst" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="StopPx" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="ExpireTime" required="N"/>
      <field name="ExpireDate" required="N"/>
      <field name="SelfTradeMode" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="OrderStatusRequest" msgtype="H" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="OrderID" required="N"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="OrdStatusReqID" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="OrderMassCancelRequest" msgtype="q" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="MassCancelRequestType" required="Y"/>
      <field name="Symbol" required="N"/>
      <field name="Account" required="N"/>
      <field name="OrderSession" required="N"/>
      <field name="TransactTime" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="ExecutionReport" msgtype="8" msgcat="app">
      <field name="ExecID" required="Y"/>
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="N"/>
      <field name="ExecType" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="OrdRejReason" required="N"/>
      <field name="OrdStatusReqID" required="N"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="OrderQty" required="N"/>
      <field name="OrdType" required="N"/>
      <field name="Price" required="N"/>
      <field name="LeavesQty" required="Y"/>
      <field name="CumQty" required="Y"/>
      <field name="AvgPx" required="Y"/>
      <field name="LastQty" required="N"/>
      <field name="LastPx" required="N"/>
      <field name="LastLiquidityInd" required="N"/>
      <field name="FillCount" required="N"/>
      <field name="FillIndex" required="N"/>
      <field name="OrderSession" required="N"/>
      <field name="CancelCause" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="TimeMicros" required="N"/>
      <field name="Epoch" required="N"/>
      <field name="Sequence" required="N"/>
      <field name="Position" required="N"/>
      <field name="ReportNumber" required="N"/>
      <field name="ActionKind" required="N"/>
      <field name="Outcome" required="N"/>
      <field name="FirstClOrdID" required="N"/>
      <field name="RequestSeqNum" required="N"/>
      <field name="Text" required="N"/>
      <field name="StopPx" required="N"/>
      <field name="WorkingIndicator" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="ExpireTime" required="N"/>
      <field name="SelfTradeMode" required="N"/>
      <field name="ExecRestatementReason" required="N"/>
      <field name="ExecRefID" required="N"/>
    </message>
    <message name="OrderCancelReject" msgtype="9" msgcat="app">
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="Account" required="Y"/>
      <field name="CxlRejResponseTo" required="Y"/>
      <field name="CxlRejReason" required="Y"/>
      <field name="OrderSymbol" required="Y"/>
      <field name="OrderLeavesQty" required="N"/>
      <field name="OrderCumQty" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="TimeMicros" required="N"/>
      <field name="Epoch" required="N"/>
      <field name="Sequence" required="N"/>
      <field name="Position" required="N"/>
      <field name="ReportNumber" required="N"/>
      <field name="ActionKind" required="N"/>
      <field name="Outcome" required="N"/>
      <field name="FirstClOrdID" required="N"/>
      <field name="RequestSeqNum" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="OrderMassCancelReport" msgtype="r" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="OrderID" required="Y"/>
      <field name="MassCancelRequestType" required="Y"/>
      <field name="MassCancelResponse" required="Y"/>
      <field name="MassCancelRejectReason" required="N"/>
      <field name="Symbol" required="N"/>
      <field name="TotalAffectedOrders" required="N"/>
      <field name="RequestSeqNum" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="BusinessMessageReject" msgtype="j" msgcat="app">
      <field name="RefSeqNum" required="Y"/>
      <field name="RefMsgType" required="Y"/>
      <field name="BusinessRejectRefID" required="N"/>
      <field name="BusinessRejectReason" required="Y"/>
      <field name="RetryCause" required="N"/>
      <field name="RetryAfterMs" required="N"/>
      <field name="TrySite" required="N"/>
      <field name="Text" required="Y"/>
    </message>
    <message name="SecurityListRequest" msgtype="x" msgcat="app">
      <field name="SecurityReqID" required="Y"/>
      <field name="SecurityListRequestType" required="Y"/>
      <field name="Symbol" required="N"/>
      <field name="SubscriptionRequestType" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="SecurityList" msgtype="y" msgcat="app">
      <field name="SecurityReqID" required="Y"/>
      <field name="SecurityResponseID" required="Y"/>
      <field name="SecurityRequestResult" required="Y"/>
      <field name="TotNoRelatedSym" required="Y"/>
      <field name="LastFragment" required="Y"/>
      <field name="TickSize" required="N"/>
      <group name="NoRelatedSym" required="N">
        <field name="Symbol" required="Y"/>
        <field name="SecurityID" required="Y"/>
        <field name="SecurityIDSource" required="Y"/>
        <field name="RoundLot" required="Y"/>
      </group>
    </message>
    <message name="SecurityStatusRequest" msgtype="e" msgcat="app">
      <field name="SecurityStatusReqID" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="SubscriptionRequestType" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="SecurityStatus" msgtype="f" msgcat="app">
      <field name="SecurityStatusReqID" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="SecurityTradingStatus" required="Y"/>
      <field name="TradingSessionSubID" required="N"/>
      <field name="TradingState" required="N"/>
      <field name="HighPx" required="N"/>
      <field name="LowPx" required="N"/>
      <field name="MaxOrderQty" required="N"/>
      <field name="UnsolicitedIndicator" required="N"/>
      <field name="TransactTime" required="N"/>
      <field name="Position" required="N"/>
      <field name="Text" required="N"/>
    </message>
    <message name="MassQuote" msgtype="i" msgcat="app">
      <field name="QuoteID" required="Y"/>
      <field name="Account" required="Y"/>
      <group name="NoQuoteSets" required="Y">
        <field name="QuoteSetID" required="Y"/>
        <field name="UnderlyingSymbol" required="N"/>
        <field name="TotNoQuoteEntries" required="N"/>
        <field name="LastFragment" required="N"/>
        <group name="NoQuoteEntries" required="Y">
          <field name="QuoteEntryID" required="Y"/>
          <field name="Symbol" required="Y"/>
          <component name="InstrumentDescription" required="N"/>
          <field name="BidPx" required="N"/>
          <field name="OfferPx" required="N"/>
          <field name="BidSize" required="N"/>
          <field name="OfferSize" required="N"/>
          <field name="TransactTime" required="N"/>
          <field name="Currency" required="N"/>
        </group>
      </group>
      <component name="Parties" required="N"/>
    </message>
    <message name="QuoteCancel" msgtype="Z" msgcat="app">
      <field name="QuoteID" required="Y"/>
      <field name="QuoteCancelType" required="Y"/>
      <field name="Account" required="Y"/>
      <group name="NoQuoteEntries" required="N">
        <field name="Symbol" required="Y"/>
        <component name="InstrumentDescription" required="N"/>
        <field name="Currency" required="N"/>
      </group>
      <component name="Parties" required="N"/>
    </message>
    <message name="MassQuoteAcknowledgement" msgtype="b" msgcat="app">
      <field name="QuoteID" required="Y"/>
      <field name="QuoteStatus" required="Y"/>
      <field name="Account" required="Y"/>
      <field name="OrderSymbol" required="N"/>
      <group name="NoQuoteSets" required="N">
        <field name="QuoteSetID" required="Y"/>
        <group name="NoQuoteEntries" required="Y">
          <field name="QuoteEntryID" required="Y"/>
          <field name="Symbol" required="Y"/>
          <field name="QuoteEntryRejectReason" required="N"/>
          <field name="Epoch" required="N"/>
          <field name="Sequence" required="N"/>
          <field name="BidOutcome" required="N"/>
          <field name="OfferOutcome" required="N"/>
          <field name="RetryCause" required="N"/>
          <field name="RetryAfterMs" required="N"/>
          <field name="EntryText" required="N"/>
        </group>
      </group>
    </message>
    <message name="RiskChange" msgtype="U1" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="RiskAction" required="Y"/>
      <field name="Account" required="N"/>
      <field name="Symbol" required="N"/>
      <field name="MaxLongQty" required="N"/>
      <field name="MaxShortQty" required="N"/>
      <field name="MaxQuoteVolume" required="N"/>
      <field name="MaxQuoteNet" required="N"/>
      <field name="WindowMs" required="N"/>
      <field name="FreezeMs" required="N"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="RiskChangeAck" msgtype="U2" msgcat="app">
      <field name="ClOrdID" required="Y"/>
    </message>
    <message name="RiskRequest" msgtype="U3" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <component name="Parties" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
    </message>
    <message name="RiskReport" msgtype="U4" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="Account" required="Y"/>
      <field name="Symbol" required="Y"/>
      <field name="Position" required="Y"/>
      <field name="LongUse" required="Y"/>
      <field name="ShortUse" required="Y"/>
      <field name="OperatorMaxLongQty" required="N"/>
      <field name="OperatorMaxShortQty" required="N"/>
      <field name="Blocked" required="N"/>
      <field name="BlockedByOperator" required="N"/>
      <field name="Frozen" required="N"/>
      <field name="MaxLongQty" required="N"/>
      <field name="MaxShortQty" required="N"/>
      <field name="MaxQuoteVolume" required="N"/>
      <field name="MaxQuoteNet" required="N"/>
      <field name="WindowMs" required="N"/>
      <field name="FreezeMs" required="N"/>
    </message>
  </messages>
  <!-- The venue ignores these. An engine must know a group and all its fields to resend it whole. -->
  <components>
    <component name="Parties">
      <group name="NoPartyIDs" required="N">
        <field name="PartyID" required="N"/>
        <field name="PartyIDSource" required="N"/>
        <field name="PartyRole" required="N"/>
        <group name="NoPartySubIDs" required="N">
          <field name="PartySubID" required="N"/>
          <field name="PartySubIDType" required="N"/>
        </group>
      </group>
    </component>
    <component name="SecAltIDGrp">
      <group name="NoSecurityAltID" required="N">
        <field name="SecurityAltID" required="N"/>
        <field name="SecurityAltIDSource" required="N"/>
      </group>
    </component>
    <component name="InstrumentDescription">
      <field name="SecurityID" required="N"/>
      <field name="SecurityIDSource" required="N"/>
      <component name="SecAltIDGrp" required="N"/>
      <field name="Product" required="N"/>
      <field name="CFICode" required="N"/>
      <field name="SecurityType" required="N"/>
      <field name="SecuritySubType" required="N"/>
      <field name="IssueDate" required="N"/>
      <field name="Factor" required="N"/>
      <field name="CreditRating" required="N"/>
      <field name="InstrRegistry" required="N"/>
      <field name="CountryOfIssue" required="N"/>
      <field name="StateOrProvinceOfIssue" required="N"/>
      <field name="LocaleOfIssue" required="N"/>
      <field name="ContractMultiplier" required="N"/>
      <field name="CouponRate" required="N"/>
      <field name="SecurityExchange" required="N"/>
      <field name="Issuer" required="N"/>
      <field name="EncodedIssuerLen" required="N"/>
      <field name="EncodedIssuer" required="N"/>
      <field name="SecurityDesc" required="N"/>
      <field name="EncodedSecurityDescLen" required="N"/>
      <field name="EncodedSecurityDesc" required="N"/>
    </component>
  </components>
  <fields>
    <field number="1" name="Account" type="STRING"/>
    <field number="6" name="AvgPx" type="PRICE"/>
    <field number="7" name="BeginSeqNo" type="SEQNUM"/>
    <field number="8" name="BeginString" type="STRING"/>
    <field number="9" name="BodyLength" type="LENGTH"/>
    <field number="10" name="CheckSum" type="STRING"/>
    <field number="11" name="ClOrdID" type="STRING"/>
    <field number="14" name="CumQty" type="QTY"/>
    <field number="15" name="Currency" type="CURRENCY"/>
    <field number="16" name="EndSeqNo" type="SEQNUM"/>
    <field number="17" name="ExecID" type="STRING"/>
    <field number="18" name="ExecInst" type="MULTIPLEVALUESTRING">
      <value enum="6" description="POST_ONLY"/>
    </field>
    <field number="19" name="ExecRefID" type="STRING"/>
    <field number="22" name="SecurityIDSource" type="STRING"/>
    <field number="31" name="LastPx" type="PRICE"/>
    <field number="32" name="LastQty" type="QTY"/>
    <field number="33" name="LinesOfText" type="NUMINGROUP"/>
    <field number="34" name="MsgSeqNum" type="SEQNUM"/>
    <field number="35" name="MsgType" type="STRING">
      <value enum="0" description="HEARTBEAT"/>
      <value enum="1" description="TEST_REQUEST"/>
      <value enum="2" description="RESEND_REQUEST"/>
      <value enum="3" description="REJECT"/>
      <value enum="4" description="SEQUENCE_RESET"/>
      <value enum="5" description="LOGOUT"/>
      <value enum="8" description="EXECUTION_REPORT"/>
      <value enum="9" description="ORDER_CANCEL_REJECT"/>
      <value enum="A" description="LOGON"/>
      <value enum="B" description="NEWS"/>
      <value enum="D" description="NEW_ORDER_SINGLE"/>
      <value enum="F" description="ORDER_CANCEL_REQUEST"/>
      <value enum="G" description="ORDER_CANCEL_REPLACE_REQUEST"/>
      <value enum="H" description="ORDER_STATUS_REQUEST"/>
      <value enum="U1" description="RISK_CHANGE"/>
      <value enum="U2" description="RISK_CHANGE_ACK"/>
      <value enum="U3" description="RISK_REQUEST"/>
      <value enum="U4" description="RISK_REPORT"/>
      <value enum="Z" description="QUOTE_CANCEL"/>
      <value enum="b" description="MASS_QUOTE_ACKNOWLEDGEMENT"/>
      <value enum="e" description="SECURITY_STATUS_REQUEST"/>
      <value enum="f" description="SECURITY_STATUS"/>
      <value enum="i" description="MASS_QUOTE"/>
      <value enum="j" description="BUSINESS_MESSAGE_REJECT"/>
      <value enum="q" description="ORDER_MASS_CANCEL_REQUEST"/>
      <value enum="r" description="ORDER_MASS_CANCEL_REPORT"/>
      <value enum="x" description="SECURITY_LIST_REQUEST"/>
      <value enum="y" description="SECURITY_LIST"/>
    </field>
    <field number="36" name="NewSeqNo" type="SEQNUM"/>
    <field number="37" name="OrderID" type="STRING"/>
    <field number="38" name="OrderQty" type="QTY"/>
    <field number="39" name="OrdStatus" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="1" description="PARTIALLY_FILLED"/>
      <value enum="2" description="FILLED"/>
      <value enum="4" description="CANCELED"/>
      <value enum="8" description="REJECTED"/>
      <value enum="B" description="CALCULATED"/>
      <value enum="C" description="EXPIRED"/>
    </field>
    <field number="40" name="OrdType" type="CHAR">
      <value enum="1" description="MARKET"/>
      <value enum="2" description="LIMIT"/>
      <value enum="3" description="STOP"/>
      <value enum="4" description="STOP_LIMIT"/>
    </field>
    <field number="41" name="OrigClOrdID" type="STRING"/>
    <field number="43" name="PossDupFlag" type="BOOLEAN"/>
    <field number="44" name="Price" type="PRICE"/>
    <field number="45" name="RefSeqNum" type="SEQNUM"/>
    <field number="48" name="SecurityID" type="STRING"/>
    <field number="49" name="SenderCompID" type="STRING"/>
    <field number="52" name="SendingTime" type="UTCTIMESTAMP"/>
    <field number="54" name="Side" type="CHAR">
      <value enum="1" description="BUY"/>
      <value enum="2" description="SELL"/>
    </field>
    <field number="55" name="Symbol" type="STRING"/>
    <field number="56" name="TargetCompID" type="STRING"/>
    <field number="58" name="Text" type="STRING"/>
    <field number="59" name="TimeInForce" type="CHAR">
      <value enum="0" description="DAY"/>
      <value enum="1" description="GOOD_TILL_CANCEL"/>
      <value enum="2" description="AT_THE_OPENING"/>
      <value enum="3" description="IMMEDIATE_OR_CANCEL"/>
      <value enum="4" description="FILL_OR_KILL"/>
      <value enum="6" description="GOOD_TILL_DATE"/>
      <value enum="7" description="AT_THE_CLOSE"/>
    </field>
    <field number="60" name="TransactTime" type="UTCTIMESTAMP"/>
    <field number="97" name="PossResend" type="BOOLEAN"/>
    <field number="98" name="EncryptMethod" type="INT">
      <value enum="0" description="NONE"/>
    </field>
    <field number="99" name="StopPx" type="PRICE"/>
    <field number="102" name="CxlRejReason" type="INT">
      <value enum="0" description="TOO_LATE_TO_CANCEL"/>
      <value enum="1" description="UNKNOWN_ORDER"/>
      <value enum="2" description="EXCHANGE_OPTION"/>
      <value enum="99" description="OTHER"/>
    </field>
    <field number="103" name="OrdRejReason" type="INT">
      <value enum="1" description="UNKNOWN_SYMBOL"/>
      <value enum="2" description="EXCHANGE_CLOSED"/>
      <value enum="3" description="ORDER_EXCEEDS_LIMIT"/>
      <value enum="5" description="UNKNOWN_ORDER"/>
      <value enum="11" description="UNSUPPORTED_ORDER_CHARACTERISTIC"/>
      <value enum="13" description="INCORRECT_QUANTITY"/>
      <value enum="15" description="UNKNOWN_ACCOUNT"/>
      <value enum="99" description="OTHER"/>
    </field>
    <field number="106" name="Issuer" type="STRING"/>
    <field number="107" name="SecurityDesc" type="STRING"/>
    <field number="108" name="HeartBtInt" type="INT"/>
    <field number="111" name="MaxFloor" type="QTY"/>
    <field number="112" name="TestReqID" type="STRING"/>
    <field number="115" name="OnBehalfOfCompID" type="STRING"/>
    <field number="116" name="OnBehalfOfSubID" type="STRING"/>
    <field number="117" name="QuoteID" type="STRING"/>
    <field number="122" name="OrigSendingTime" type="UTCTIMESTAMP"/>
    <field number="123" name="GapFillFlag" type="BOOLEAN"/>
    <field number="126" name="ExpireTime" type="UTCTIMESTAMP"/>
    <field number="128" name="DeliverToCompID" type="STRING"/>
    <field number="129" name="DeliverToSubID" type="STRING"/>
    <field number="132" name="BidPx" type="PRICE"/>
    <field number="133" name="OfferPx" type="PRICE"/>
    <field number="134" name="BidSize" type="QTY"/>
    <field number="135" name="OfferSize" type="QTY"/>
    <field number="141" name="ResetSeqNumFlag" type="BOOLEAN"/>
    <field number="144" name="OnBehalfOfLocationID" type="STRING"/>
    <field number="145" name="DeliverToLocationID" type="STRING"/>
    <field number="146" name="NoRelatedSym" type="NUMINGROUP"/>
    <field number="148" name="Headline" type="STRING"/>
    <field number="150" name="ExecType" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="4" description="CANCELED"/>
      <value enum="5" description="REPLACED"/>
      <value enum="8" description="REJECTED"/>
      <value enum="C" description="EXPIRED"/>
      <value enum="D" description="RESTATED"/>
      <value enum="F" description="TRADE"/>
      <value enum="H" description="TRADE_CANCEL"/>
      <value enum="I" description="ORDER_STATUS"/>
    </field>
    <field number="151" name="LeavesQty" type="QTY"/>
    <field number="167" name="SecurityType" type="STRING"/>
    <field number="207" name="SecurityExchange" type="EXCHANGE"/>
    <field number="223" name="CouponRate" type="PERCENTAGE"/>
    <field number="225" name="IssueDate" type="LOCALMKTDATE"/>
    <field number="228" name="Factor" type="FLOAT"/>
    <field number="231" name="ContractMultiplier" type="FLOAT"/>
    <field number="255" name="CreditRating" type="STRING"/>
    <field number="263" name="SubscriptionRequestType" type="CHAR"/>
    <field number="295" name="NoQuoteEntries" type="NUMINGROUP"/>
    <field number="296" name="NoQuoteSets" type="NUMINGROUP"/>
    <field number="297" name="QuoteStatus" type="INT">
      <value enum="0" description="ACCEPTED"/>
      <value enum="1" description="CANCELED_FOR_SYMBOL"/>
      <value enum="4" description="CANCELED_ALL"/>
      <value enum="5" description="REJECTED"/>
      <value enum="6" description="REMOVED_FROM_MARKET"/>
    </field>
    <field number="298" name="QuoteCancelType" type="INT">
      <value enum="1" description="CANCEL_FOR_SYMBOL"/>
      <value enum="4" description="CANCEL_ALL_QUOTES"/>
    </field>
    <field number="299" name="QuoteEntryID" type="STRING"/>
    <field number="302" name="QuoteSetID" type="STRING"/>
    <field number="304" name="TotNoQuoteEntries" type="INT"/>
    <field number="311" name="UnderlyingSymbol" type="STRING"/>
    <field number="320" name="SecurityReqID" type="STRING"/>
    <field number="322" name="SecurityResponseID" type="STRING"/>
    <field number="324" name="SecurityStatusReqID" type="STRING"/>
    <field number="325" name="UnsolicitedIndicator" type="BOOLEAN"/>
    <field number="326" name="SecurityTradingStatus" type="INT"/>
    <field number="332" name="HighPx" type="PRICE"/>
    <field number="333" name="LowPx" type="PRICE"/>
    <field number="348" name="EncodedIssuerLen" type="LENGTH"/>
    <field number="349" name="EncodedIssuer" type="DATA"/>
    <field number="350" name="EncodedSecurityDescLen" type="LENGTH"/>
    <field number="351" name="EncodedSecurityDesc" type="DATA"/>
    <field number="368" name="QuoteEntryRejectReason" type="INT">
      <value enum="1" description="UNKNOWN_SYMBOL"/>
      <value enum="2" description="EXCHANGE_CLOSED"/>
      <value enum="3" description="QUOTE_EXCEEDS_LIMIT"/>
      <value enum="6" description="DUPLICATE_QUOTE"/>
      <value enum="7" description="INVALID_BID_ASK_SPREAD"/>
      <value enum="8" description="INVALID_PRICE"/>
    </field>
    <field number="371" name="RefTagID" type="INT"/>
    <field number="372" name="RefMsgType" type="STRING"/>
    <field number="373" name="SessionRejectReason" type="INT">
      <value enum="0" description="INVALID_TAG_NUMBER"/>
      <value enum="1" description="REQUIRED_TAG_MISSING"/>
      <value enum="2" description="TAG_NOT_DEFINED_FOR_THIS_MESSAGE_TYPE"/>
      <value enum="4" description="TAG_SPECIFIED_WITHOUT_A_VALUE"/>
      <value enum="5" description="VALUE_IS_INCORRECT"/>
      <value enum="6" description="INCORRECT_DATA_FORMAT_FOR_VALUE"/>
      <value enum="9" description="COMPID_PROBLEM"/>
      <value enum="10" description="SENDINGTIME_ACCURACY_PROBLEM"/>
      <value enum="11" description="INVALID_MSGTYPE"/>
      <value enum="13" description="TAG_APPEARS_MORE_THAN_ONCE"/>
      <value enum="14" description="TAG_SPECIFIED_OUT_OF_REQUIRED_ORDER"/>
      <value enum="16" description="INCORRECT_NUMINGROUP_COUNT_FOR_REPEATING_GROUP"/>
    </field>
    <field number="378" name="ExecRestatementReason" type="INT">
      <value enum="5" description="PARTIAL_DECLINE_OF_ORDERQTY"/>
      <value enum="8" description="MARKET_OPTION"/>
    </field>
    <field number="379" name="BusinessRejectRefID" type="STRING"/>
    <field number="380" name="BusinessRejectReason" type="INT">
      <value enum="0" description="OTHER"/>
      <value enum="3" description="UNSUPPORTED_MESSAGE_TYPE"/>
      <value enum="4" description="APPLICATION_NOT_AVAILABLE"/>
    </field>
    <field number="393" name="TotNoRelatedSym" type="INT"/>
    <field number="432" name="ExpireDate" type="LOCALMKTDATE"/>
    <field number="434" name="CxlRejResponseTo" type="CHAR">
      <value enum="1" description="ORDER_CANCEL_REQUEST"/>
      <value enum="2" description="ORDER_CANCEL_REPLACE_REQUEST"/>
    </field>
    <field number="447" name="PartyIDSource" type="CHAR"/>
    <field number="448" name="PartyID" type="STRING"/>
    <field number="452" name="PartyRole" type="INT"/>
    <field number="453" name="NoPartyIDs" type="NUMINGROUP"/>
    <field number="454" name="NoSecurityAltID" type="NUMINGROUP"/>
    <field number="455" name="SecurityAltID" type="STRING"/>
    <field number="456" name="SecurityAltIDSource" type="STRING"/>
    <field number="460" name="Product" type="INT"/>
    <field number="461" name="CFICode" type="STRING"/>
    <field number="470" name="CountryOfIssue" type="COUNTRY"/>
    <field number="471" name="StateOrProvinceOfIssue" type="STRING"/>
    <field number="472" name="LocaleOfIssue" type="STRING"/>
    <field number="523" name="PartySubID" type="STRING"/>
    <field number="530" name="MassCancelRequestType" type="CHAR">
      <value enum="1" description="CANCEL_ORDERS_FOR_A_SECURITY"/>
      <value enum="7" description="CANCEL_ALL_ORDERS"/>
    </field>
    <field number="531" name="MassCancelResponse" type="CHAR">
      <value enum="0" description="CANCEL_REQUEST_REJECTED"/>
      <value enum="1" description="CANCEL_ORDERS_FOR_A_SECURITY"/>
      <value enum="7" description="CANCEL_ALL_ORDERS"/>
    </field>
    <field number="532" name="MassCancelRejectReason" type="CHAR">
      <value enum="0" description="NOT_SUPPORTED"/>
      <value enum="1" description="UNKNOWN_SECURITY"/>
    </field>
    <field number="533" name="TotalAffectedOrders" type="INT"/>
    <field number="543" name="InstrRegistry" type="STRING"/>
    <field number="553" name="Username" type="STRING"/>
    <field number="554" name="Password" type="STRING"/>
    <field number="559" name="SecurityListRequestType" type="INT"/>
    <field number="560" name="SecurityRequestResult" type="INT"/>
    <field number="561" name="RoundLot" type="QTY"/>
    <field number="625" name="TradingSessionSubID" type="STRING"/>
    <field number="636" name="WorkingIndicator" type="BOOLEAN"/>
    <field number="762" name="SecuritySubType" type="STRING"/>
    <field number="789" name="NextExpectedMsgSeqNum" type="SEQNUM"/>
    <field number="790" name="OrdStatusReqID" type="STRING"/>
    <field number="802" name="NoPartySubIDs" type="NUMINGROUP"/>
    <field number="803" name="PartySubIDType" type="INT"/>
    <field number="851" name="LastLiquidityInd" type="INT">
      <value enum="1" description="ADDED_LIQUIDITY"/>
      <value enum="2" description="REMOVED_LIQUIDITY"/>
    </field>
    <field number="893" name="LastFragment" type="BOOLEAN"/>
    <field number="20001" name="Epoch" type="INT"/>
    <field number="20002" name="Sequence" type="STRING"/>
    <field number="20003" name="Position" type="STRING"/>
    <field number="20004" name="ReportNumber" type="STRING"/>
    <field number="20005" name="TimeMicros" type="STRING"/>
    <field number="20006" name="ActionKind" type="STRING"/>
    <field number="20007" name="Outcome" type="STRING"/>
    <field number="20008" name="FillCount" type="INT"/>
    <field number="20009" name="FillIndex" type="INT"/>
    <field number="20010" name="FirstClOrdID" type="STRING"/>
    <field number="20011" name="OrderSession" type="INT"/>
    <field number="20012" name="ReduceQty" type="QTY"/>
    <field number="20013" name="OrderSymbol" type="STRING"/>
    <field number="20014" name="OrderLeavesQty" type="QTY"/>
    <field number="20015" name="OrderCumQty" type="QTY"/>
    <field number="20016" name="CancelCause" type="STRING"/>
    <field number="20020" name="RetryCause" type="STRING"/>
    <field number="20021" name="RetryAfterMs" type="INT"/>
    <field number="20022" name="TrySite" type="STRING"/>
    <field number="20023" name="RequestSeqNum" type="SEQNUM"/>
    <field number="20030" name="ReplayAll" type="BOOLEAN"/>
    <field number="20031" name="HistoryChanged" type="BOOLEAN"/>
    <field number="20032" name="CancelOnDisconnectMs" type="INT"/>
    <field number="20033" name="FirstLogon" type="BOOLEAN"/>
    <field number="20034" name="Shard" type="INT"/>
    <field number="20035" name="Era" type="INT"/>
    <field number="20036" name="PreviousEra" type="INT"/>
    <field number="20037" name="ExactCodes" type="BOOLEAN"/>
    <field number="20040" name="TickSize" type="PRICE"/>
    <field number="20041" name="TradingState" type="STRING"/>
    <field number="20042" name="MaxOrderQty" type="QTY"/>
    <field number="20050" name="SelfTradeMode" type="CHAR">
      <value enum="1" description="CANCEL_INCOMING"/>
      <value enum="2" description="CANCEL_RESTING"/>
      <value enum="3" description="CANCEL_BOTH"/>
      <value enum="4" description="DECREMENT"/>
    </field>
    <field number="20051" name="BidOutcome" type="STRING"/>
    <field number="20052" name="OfferOutcome" type="STRING"/>
    <field number="20053" name="EntryText" type="STRING"/>
    <field number="20060" name="RiskAction" type="CHAR">
      <value enum="1" description="LIMIT"/>
      <value enum="2" description="REMOVE_LIMIT"/>
      <value enum="3" description="BLOCK"/>
      <value enum="4" description="UNBLOCK"/>
      <value enum="5" description="PROTECT"/>
      <value enum="6" description="UNFREEZE"/>
    </field>
    <field number="20061" name="MaxLongQty" type="QTY"/>
    <field number="20062" name="MaxShortQty" type="QTY"/>
    <field number="20063" name="MaxQuoteVolume" type="QTY"/>
    <field number="20064" name="MaxQuoteNet" type="QTY"/>
    <field number="20065" name="WindowMs" type="INT"/>
    <field number="20066" name="FreezeMs" type="INT"/>
    <field number="20067" name="LongUse" type="QTY"/>
    <field number="20068" name="ShortUse" type="QTY"/>
    <field number="20069" name="OperatorMaxLongQty" type="QTY"/>
    <field number="20070" name="OperatorMaxShortQty" type="QTY"/>
    <field number="20071" name="Blocked" type="BOOLEAN"/>
    <field number="20072" name="BlockedByOperator" type="BOOLEAN"/>
    <field number="20073" name="Frozen" type="BOOLEAN"/>
  </fields>
</fix>
