package halyard.simulator;

import org.jspecify.annotations.Nullable;

/** Something rare that runs should reach. The totals show whether the seeds test what they are meant to. */
public enum Milestone {
    TAKEOVER("epochs begun", "leads epoch"),
    KEPT_IDS("new primaries that had kept the recent IDs", "has kept the recent IDs"),
    CAMPAIGN("campaigns begun", "asks for epoch"),
    FAILED_CAMPAIGN("campaigns given up", "gives up epoch"),
    PROPOSAL("epochs proposed to West", "proposes epoch"),
    WITHDRAWN_PROPOSAL("proposals withdrawn", "withdraws its proposal"),
    VOTE_FETCH("better journals fetched from a voter", "fetches the better journal"),
    JOURNAL_CUT("journal tails cut", null),
    HANDOVER("handovers", "hands epoch"),
    RETURN_HOME("returns to a better site", "is better placed"),
    RECOVERY("recoveries", "has caught up"),
    WITNESSED_RESTART("restarts by a witness", "goes on by its witness"),
    WITNESSED_LOSS("bad disks that a witness exposed", "is not the one that it last wrote"),
    HELD_PLEDGE("pledges held", "'s soft pledge"),
    BROKEN_PLEDGE("pledges that a keeper broke", "its keeper has broken it"),
    PLEDGED_RECOVERY("recoveries by a pledge", "goes on by its pledge"),
    HEALED_OUTAGE("restarts beside a lost site that healed in time, verified", null),
    STRANDED_PLEDGE("pledges left with a holder that ran on, and then offered to an empty disk", null),
    LOST_KEEPER("halts for a rebooted keeper that an operator ended", null),
    JOURNAL_DAMAGE("damaged journals found", "the journal is damaged"),
    DETOUR("detours around a slow link", "takes the journal by way of"),
    CHECKPOINT_COPY("checkpoints copied from a peer", "jumps to position"),
    JUMPED_FIRST("replicas that left their older events for later", "older events for later"),
    BACKFILLED("older events fetched in full", "has all of its older events"),
    HISTORY_REPAIR("history blocks repaired from a peer", "repairs its history"),
    ARCHIVED("history files archived", "history: archived"),
    THINNED("index runs written thin", "is thin"),
    CRASH_MID_MOVE("crashes while a file was being archived", null),
    ARCHIVE_FAILURE("archives that could not be written", "can't archive"),
    ARCHIVE_MENDED("archived files found whole again", "is whole in the archive again"),
    OVERRIDE("operator's overrides", null),
    STAND_IN("sites that went on with only an empty stand-in", null),
    TWO_EMPTY_DISKS("halts on two empty disks", null),
    NEW_TENANT("sites replaced while the former one ran on", null),
    FORMER_TENANT("links to a former tenant refused or dropped", "former tenant"),
    SLOW_DISKS("spells of slow disks", null),
    LONG_FREEZE("long freezes", null),
    NARROW_LINK("spells of a narrow link", null),
    AIMED_FAULT("faults aimed at a step of the protocol", null),
    OVERLOAD_REJECT("overload rejects", null),
    DISK_FULL_REJECT("rejects for a nearly full disk", null),
    FULL_DISK_REST("replicas that rested on a full disk", "the disk is full"),
    DISK_LOOKUP("ID lookups that went to disk", null),
    REPEAT("resubmissions answered with their first outcome", null),
    DISPROVED("calls in doubt that ended as rejected, verified", null),
    PIPELINED_IN_ORDER("actions sent before their session's last was acked, verified in order", null),
    ORDER_STATUS("order status answers verified", null),
    OPEN_ORDERS("open-order answers verified", null),
    LATE_SNAPSHOT("snapshots with resting orders", null),
    FAR_RESUME("streams resumed from their very start", null),
    MASS_CANCELLED("orders taken by mass cancels", null),
    MASS_CANCEL_REPEAT("mass cancels answered with their first outcome", null),
    INHERITED_SWEEP("sweeps that a later primary finished", null),
    DISCONNECT_CANCELLED("orders cancelled on disconnect", null),
    BLOCK_CANCELLED("orders cancelled by a block", null),
    DAY_ORDER_CANCELLED("Day orders cancelled at the end of a day", null),
    STATUS_CHANGE("status changes on the feed, verified", null),
    RESTRICTED_SNAPSHOT("snapshots with a halt or limits, verified", null),
    RULE_REFUSAL("refusals by an operator's rule, verified", null),
    RATE_LIMIT_REJECT("rejects past a rate limit", null),
    LISTED_TRADE("orders on an instrument listed under faults", null),
    AUCTION_TRADE("trades of uncrosses, verified", null),
    INTERRUPTION("volatility interruptions, verified", null),
    RISK_REFUSAL("refusals by a risk limit, verified", null),
    TRIGGER("stops triggered, verified", null),
    EXPIRY("orders expired, verified", null),
    BUST("trades busted, verified", null),
    PULLED_QUOTE("quotes pulled by protection, verified", null),
    ICEBERG_TRADE("trades with icebergs, verified", null),
    SELF_TRADE_CUT("resting orders cut by self-trade prevention, verified", null),
    VERIFIED_ACTION("actions verified against the reference book", null),
    FIX_REPORT("FIX reports, verified field by field", null),
    FIX_ORDER_STATUS("FIX status reports, verified field by field", null),
    JSON_REPORT("HTTP and WebSocket reports, verified field by field", null),
    FIX_REPORT_AGAIN("FIX reports that came again, with PossResend", null),
    FIX_REQUEST_ASKED_AGAIN("FIX requests that were asked for again", null),
    FIX_WITHDRAWAL("cut-off FIX ports that stopped listening", "refuses FIX connections"),
    TEXT_REPORT_FROM_NOW("text reports of streams that started from now", null),
    TEXT_REPORT_REPLAYED("text reports of streams that started from the beginning", null),
    TEXT_REPORT_COMPARED("reports compared with another copy", null),
    TEXT_REPEAT("HTTP and WebSocket answers that were called repeats", null),
    CHAIN_WITH_FAILED_ID("amendments that reached their order by an ID that was never sequenced", null),
    CHAIN_WITH_REUSED_ID("amendments that reached their order though an ID was used twice", null);

    private final String wording;
    private final @Nullable String logged;

    Milestone(String wording, @Nullable String logged) {
        this.wording = wording;
        this.logged = logged;
    }

    public String wording() {
        return wording;
    }

    /** Whose runs must reach it by themselves. */
    Clients owner() {
        return compareTo(FIX_REPORT) < 0 ? Clients.BINARY : Clients.TEXT;
    }

    boolean isShownBy(String logText) {
        return logged != null && logText.contains(logged);
    }
}
