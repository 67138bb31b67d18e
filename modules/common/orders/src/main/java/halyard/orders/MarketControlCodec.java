package halyard.orders;

import static halyard.orders.ControlCodec.readConstant;

import org.jspecify.annotations.Nullable;

/** The stored form of a {@link MarketControl}, after its tag: its kind, and then its fields. */
final class MarketControlCodec {
    private static final int TICK = 0;
    private static final int DRAW_END = 1;
    private static final int ANNOUNCE_STATE = 2;
    private static final int START_CALL = 3;
    private static final int UNCROSS = 4;
    private static final int SET_CORRIDOR = 5;
    private static final int SET_LAST_PRICE = 6;
    private static final int SET_STATIC_REFERENCE = 7;
    private static final int SET_INTERRUPTION = 8;
    private static final int CANCEL = 9;
    private static final int BUST = 10;
    private static final int BUST_WITH_REPLACER = 32;
    private static final int BUST_OF_UNHEARD_FILL = 33;
    private static final int DELIST = 11;
    private static final int PROTECT = 12;
    private static final int UNFREEZE = 13;
    private static final int PULL_QUOTES = 14;
    private static final int LIMIT_RISK = 15;
    private static final int BLOCK_ACCOUNT = 16;
    private static final int NUMBERED_PULL = 17;
    private static final int UNCROSS_FOR_VENUE = 24;
    private static final int CORRECT_PRICE = 25;
    private static final int CLOCK_STEP = 26;
    private static final int BEGIN_RECOUNT = 40;
    private static final int ADD_TO_RECOUNT = 41;
    private static final int END_RECOUNT = 42;
    private static final int FINISH_COMMAND = 27;
    private static final int CLOCK_SETBACK = 28;

    private MarketControlCodec() {}

    static void write(MarketControl control, ByteWriter out) {
        if (control instanceof MarketControl.Tick tick) {
            ControlCodec.write(out, TICK, tick.instrument());
        } else if (control instanceof MarketControl.ClockStep step) {
            ControlCodec.write(out, step.micros() < 0 ? CLOCK_SETBACK : CLOCK_STEP, Math.abs(step.micros()));
        } else if (control instanceof MarketControl.BeginRecount begin) {
            ControlCodec.write(out, BEGIN_RECOUNT, begin.id(), begin.dayStart(), begin.firm());
        } else if (control instanceof MarketControl.AddToRecount part) {
            ControlCodec.write(out, ADD_TO_RECOUNT, part.id(), part.firm(), part.account(), part.instrument());
            out.writeWord(part.bought(), Long.BYTES);
        } else if (control instanceof MarketControl.EndRecount end) {
            ControlCodec.write(out, END_RECOUNT, end.id());
        } else if (control instanceof MarketControl.DrawEnd draw) {
            ControlCodec.write(out, DRAW_END, draw.instrument(), draw.draw(), draw.extraMicros());
        } else if (control instanceof MarketControl.AnnounceState announce) {
            ControlCodec.write(out, ANNOUNCE_STATE, announce.instrument());
        } else if (control instanceof MarketControl.StartCall call) {
            ControlCodec.write(
                    out,
                    START_CALL,
                    call.instrument(),
                    call.kind().ordinal(),
                    call.minimumMicros(),
                    call.after().ordinal(),
                    call.forVenue() ? 1 : 0);
        } else if (control instanceof MarketControl.Uncross uncross) {
            ControlCodec.write(out, uncross.forVenue() ? UNCROSS_FOR_VENUE : UNCROSS, uncross.instrument());
        } else if (control instanceof MarketControl.FinishCommand finish) {
            out.writeByte(FINISH_COMMAND);
            out.writeWord(finish.fingerprint(), Long.BYTES);
        } else if (control instanceof MarketControl.SetCorridor width) {
            ControlCodec.write(
                    out, SET_CORRIDOR, width.instrument(), width.corridor().ordinal(), width.basisPoints());
        } else if (control instanceof MarketControl.SetLastPrice last) {
            ControlCodec.write(out, SET_LAST_PRICE, last.instrument(), last.price());
        } else if (control instanceof MarketControl.SetStaticReference reference) {
            ControlCodec.write(out, SET_STATIC_REFERENCE, reference.instrument(), reference.price());
        } else if (control instanceof MarketControl.CorrectPrice price) {
            ControlCodec.write(
                    out, CORRECT_PRICE, price.instrument(), price.kept().ordinal(), price.wrong(), price.right());
        } else if (control instanceof MarketControl.SetInterruption length) {
            ControlCodec.write(out, SET_INTERRUPTION, length.instrument(), length.minimumMicros());
        } else if (control instanceof MarketControl.Cancel cancel) {
            ControlCodec.write(out, CANCEL, cancel.instrument(), cancel.account());
            cancel.id().write(out);
            out.writeVarLong(cancel.orderId());
        } else if (control instanceof MarketControl.Bust bust) {
            int kind = !bust.buyer().heardFill() || !bust.seller().heardFill()
                    ? BUST_OF_UNHEARD_FILL
                    : bust.replacer() == MarketControl.Bust.NO_REPLACER ? BUST : BUST_WITH_REPLACER;
            ControlCodec.write(
                    out,
                    kind,
                    bust.instrument(),
                    bust.sequence(),
                    bust.index(),
                    bust.position(),
                    bust.epoch(),
                    bust.price(),
                    bust.quantity(),
                    bust.takerSide().ordinal());
            writeParty(bust.buyer(), kind, out);
            writeParty(bust.seller(), kind, out);
            if (kind != BUST) {
                out.writeVarLong(bust.replacer());
            }
        } else if (control instanceof MarketControl.Delist delist) {
            ControlCodec.write(out, DELIST, delist.instrument());
        } else if (control instanceof MarketControl.Protect protect) {
            ControlCodec.write(
                    out,
                    PROTECT,
                    protect.instrument(),
                    protect.account(),
                    protect.windowMicros(),
                    protect.maxVolume(),
                    protect.maxNet(),
                    protect.freezeMicros());
        } else if (control instanceof MarketControl.Unfreeze unfreeze) {
            ControlCodec.write(out, UNFREEZE, unfreeze.instrument(), unfreeze.account());
        } else if (control instanceof MarketControl.PullQuotes pull && pull.trip() != 0) {
            ControlCodec.write(out, NUMBERED_PULL, pull.account(), pull.source(), pull.trip());
        } else if (control instanceof MarketControl.PullQuotes pull) {
            ControlCodec.write(out, PULL_QUOTES, pull.account());
        } else if (control instanceof MarketControl.LimitRisk risk) {
            ControlCodec.write(out, LIMIT_RISK, risk.by().ordinal(), risk.firm(), risk.account(), risk.instrument());
            writeLimit(risk.limit(), out);
        } else if (control instanceof MarketControl.BlockAccount block) {
            ControlCodec.write(
                    out, BLOCK_ACCOUNT, block.by().ordinal(), block.firm(), block.account(), block.blocked() ? 1 : 0);
        } else {
            throw new IllegalArgumentException(control + " has no stored form");
        }
    }

    static MarketControl read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case CLOCK_STEP -> new MarketControl.ClockStep(in.readVarLong());
            case CLOCK_SETBACK -> new MarketControl.ClockStep(-in.readVarLong());
            case BEGIN_RECOUNT -> new MarketControl.BeginRecount(in.readVarLong(), in.readVarLong(), in.readVarInt());
            case ADD_TO_RECOUNT ->
                new MarketControl.AddToRecount(
                        in.readVarLong(), in.readVarInt(), in.readVarInt(), in.readVarInt(), in.readWord(Long.BYTES));
            case END_RECOUNT -> new MarketControl.EndRecount(in.readVarLong());
            case TICK -> new MarketControl.Tick(in.readVarInt());
            case DRAW_END -> new MarketControl.DrawEnd(in.readVarInt(), in.readVarLong(), in.readVarLong());
            case ANNOUNCE_STATE -> new MarketControl.AnnounceState(in.readVarInt());
            case START_CALL ->
                new MarketControl.StartCall(
                        in.readVarInt(),
                        readConstant(CallKind.values(), in),
                        in.readVarLong(),
                        readConstant(TradingState.values(), in),
                        in.readVarInt() != 0);
            case UNCROSS, UNCROSS_FOR_VENUE -> new MarketControl.Uncross(in.readVarInt(), kind == UNCROSS_FOR_VENUE);
            case FINISH_COMMAND -> new MarketControl.FinishCommand(in.readWord(Long.BYTES));
            case SET_CORRIDOR ->
                new MarketControl.SetCorridor(in.readVarInt(), readConstant(Corridor.values(), in), in.readVarLong());
            case SET_LAST_PRICE -> new MarketControl.SetLastPrice(in.readVarInt(), in.readVarLong());
            case SET_STATIC_REFERENCE -> new MarketControl.SetStaticReference(in.readVarInt(), in.readVarLong());
            case CORRECT_PRICE ->
                new MarketControl.CorrectPrice(
                        in.readVarInt(), readConstant(KeptPrice.values(), in), in.readVarLong(), in.readVarLong());
            case SET_INTERRUPTION -> new MarketControl.SetInterruption(in.readVarInt(), in.readVarLong());
            case CANCEL ->
                new MarketControl.Cancel(in.readVarInt(), in.readVarInt(), ControlCodec.readId(in), in.readVarLong());
            case BUST, BUST_WITH_REPLACER, BUST_OF_UNHEARD_FILL ->
                new MarketControl.Bust(
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarLong(),
                        readConstant(Side.values(), in),
                        readParty(kind, in),
                        readParty(kind, in),
                        kind == BUST ? MarketControl.Bust.NO_REPLACER : in.readVarInt());
            case DELIST -> new MarketControl.Delist(in.readVarInt());
            case PROTECT ->
                new MarketControl.Protect(
                        in.readVarInt(),
                        in.readVarInt(),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readVarLong());
            case UNFREEZE -> new MarketControl.Unfreeze(in.readVarInt(), in.readVarInt());
            case PULL_QUOTES -> new MarketControl.PullQuotes(in.readVarInt());
            case NUMBERED_PULL -> new MarketControl.PullQuotes(in.readVarInt(), in.readVarInt(), in.readVarLong());
            case LIMIT_RISK ->
                new MarketControl.LimitRisk(
                        readConstant(MarketControl.Authority.values(), in),
                        in.readVarInt(),
                        in.readVarInt(),
                        in.readVarInt(),
                        readLimit(in));
            case BLOCK_ACCOUNT ->
                new MarketControl.BlockAccount(
                        readConstant(MarketControl.Authority.values(), in),
                        in.readVarInt(),
                        in.readVarInt(),
                        in.readVarInt() != 0);
            default -> throw new MalformedDataException("unknown kind of control " + kind);
        };
    }

    private static void writeParty(MarketControl.Party party, int kind, ByteWriter out) {
        out.writeVarLong(party.account());
        out.writeVarLong(party.session());
        party.id().write(out);
        out.writeVarLong(party.orderId());
        if (kind == BUST_OF_UNHEARD_FILL) {
            out.writeByte(party.heardFill() ? 1 : 0);
        }
    }

    private static MarketControl.Party readParty(int kind, ByteReader in) {
        return new MarketControl.Party(
                in.readVarInt(),
                in.readVarInt(),
                ControlCodec.readId(in),
                in.readVarLong(),
                kind != BUST_OF_UNHEARD_FILL || in.readByte() != 0);
    }

    private static void writeLimit(MarketControl.@Nullable RiskLimit limit, ByteWriter out) {
        if (limit == null) {
            out.writeByte(0);
        } else {
            ControlCodec.write(out, 1, limit.maxLong(), limit.maxShort());
        }
    }

    private static MarketControl.@Nullable RiskLimit readLimit(ByteReader in) {
        return in.readByte() == 0 ? null : new MarketControl.RiskLimit(in.readVarLong(), in.readVarLong());
    }
}
