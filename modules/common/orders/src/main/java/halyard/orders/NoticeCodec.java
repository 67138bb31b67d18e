package halyard.orders;

import static halyard.orders.ControlCodec.readConstant;

/** The stored form of a {@link Notice}, after its tag: its kind, and then its fields. */
final class NoticeCodec {
    private static final int PHASE_CHANGE = 0;
    private static final int STATE_CHANGE = 1;
    private static final int INDICATIVE = 2;
    private static final int OFFICIAL_PRICE = 3;
    private static final int FREEZE = 4;
    private static final int DELISTING = 5;
    private static final int REPEATED_BUST = 6;
    private static final int DECLINED = 7;
    private static final int NUMBERED_FREEZE = 8;

    private NoticeCodec() {}

    static void write(Notice notice, ByteWriter out) {
        if (notice instanceof Notice.PhaseChange change) {
            ControlCodec.write(
                    out,
                    PHASE_CHANGE,
                    change.instrument(),
                    change.sequence(),
                    change.phase().ordinal(),
                    change.kind().ordinal(),
                    change.state().ordinal());
        } else if (notice instanceof Notice.StateChange change) {
            ControlCodec.write(
                    out,
                    STATE_CHANGE,
                    change.instrument(),
                    change.sequence(),
                    change.state().ordinal(),
                    change.phase().ordinal());
        } else if (notice instanceof Notice.Indicative indicative) {
            ControlCodec.write(out, INDICATIVE, indicative.instrument(), indicative.sequence(), indicative.price());
            out.writeWord(indicative.demand(), Long.BYTES);
            out.writeWord(indicative.supply(), Long.BYTES);
            out.writeVarLong(indicative.bid());
            out.writeVarLong(indicative.offer());
        } else if (notice instanceof Notice.OfficialPrice official) {
            ControlCodec.write(
                    out,
                    OFFICIAL_PRICE,
                    official.instrument(),
                    official.sequence(),
                    official.kind().ordinal(),
                    official.price());
            out.writeWord(official.volume(), Long.BYTES);
            out.writeVarLong(official.timeMicros());
        } else if (notice instanceof Notice.Freeze freeze && freeze.trip() != 0) {
            ControlCodec.write(
                    out, NUMBERED_FREEZE, freeze.instrument(), freeze.sequence(), freeze.account(), freeze.trip());
        } else if (notice instanceof Notice.Freeze freeze) {
            ControlCodec.write(out, FREEZE, freeze.instrument(), freeze.sequence(), freeze.account());
        } else if (notice instanceof Notice.Delisting delisting) {
            ControlCodec.write(out, DELISTING, delisting.instrument(), delisting.sequence());
        } else if (notice instanceof Notice.RepeatedBust bust) {
            ControlCodec.write(out, REPEATED_BUST, bust.instrument(), bust.sequence(), bust.first());
        } else if (notice instanceof Notice.Declined declined) {
            ControlCodec.write(
                    out,
                    DECLINED,
                    declined.instrument(),
                    declined.sequence(),
                    declined.reason().ordinal());
        } else {
            throw new IllegalArgumentException(notice + " has no stored form");
        }
    }

    static Notice read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case PHASE_CHANGE ->
                new Notice.PhaseChange(
                        in.readVarInt(),
                        in.readVarLong(),
                        readConstant(TradingPhase.values(), in),
                        readConstant(CallKind.values(), in),
                        readConstant(TradingState.values(), in));
            case STATE_CHANGE ->
                new Notice.StateChange(
                        in.readVarInt(),
                        in.readVarLong(),
                        readConstant(TradingState.values(), in),
                        readConstant(MarketPhase.values(), in));
            case INDICATIVE ->
                new Notice.Indicative(
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readWord(Long.BYTES),
                        in.readWord(Long.BYTES),
                        in.readVarLong(),
                        in.readVarLong());
            case OFFICIAL_PRICE ->
                new Notice.OfficialPrice(
                        in.readVarInt(),
                        in.readVarLong(),
                        readConstant(CallKind.values(), in),
                        in.readVarLong(),
                        in.readWord(Long.BYTES),
                        in.readVarLong());
            case FREEZE -> new Notice.Freeze(in.readVarInt(), in.readVarLong(), in.readVarInt(), 0);
            case NUMBERED_FREEZE ->
                new Notice.Freeze(in.readVarInt(), in.readVarLong(), in.readVarInt(), in.readVarLong());
            case DELISTING -> new Notice.Delisting(in.readVarInt(), in.readVarLong());
            case REPEATED_BUST -> new Notice.RepeatedBust(in.readVarInt(), in.readVarLong(), in.readVarLong());
            case DECLINED ->
                new Notice.Declined(in.readVarInt(), in.readVarLong(), readConstant(Notice.Reason.values(), in));
            default -> throw new MalformedDataException("unknown kind of notice " + kind);
        };
    }
}
