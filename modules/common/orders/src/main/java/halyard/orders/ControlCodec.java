package halyard.orders;

import java.util.List;

/** The stored form of a {@link Control}: a tag, and then its fields. */
final class ControlCodec {
    /** Above the tags of actions and of the other events. */
    static final int FIRST_TAG = 0x50;

    private static final int LISTING = FIRST_TAG;
    private static final int TRADING = FIRST_TAG + 1;
    private static final int ENTRY_LIMITS = FIRST_TAG + 2;
    private static final int BLOCK = FIRST_TAG + 3;
    private static final int RATE = FIRST_TAG + 4;
    private static final int GUARD = FIRST_TAG + 5;
    private static final int START_MASS_CANCEL = FIRST_TAG + 6;
    private static final int DISCONNECT = FIRST_TAG + 7;
    private static final int CANCEL_ORDER = FIRST_TAG + 8;
    private static final int END_SWEEP = FIRST_TAG + 9;
    private static final int SWEPT = FIRST_TAG + 10;
    private static final int ACCOUNTS = FIRST_TAG + 11;
    private static final int SEEDED = FIRST_TAG + 12;
    private static final int LIMITS = FIRST_TAG + 13;
    private static final int DAY_END = FIRST_TAG + 15;
    private static final int SIGNATURE = FIRST_TAG + 16;
    private static final int ACCESS = FIRST_TAG + 17;
    private static final int SESSION_VALUES = FIRST_TAG + 21;
    private static final int ASKED_STATE = FIRST_TAG + 18;
    private static final int RESTORE_TRAIL = FIRST_TAG + 19;
    private static final int TRAILS_RESTORED = FIRST_TAG + 20;
    private static final int DISCONNECT_MANY = FIRST_TAG + 22;
    private static final int DIRECTORY_CHANGE = FIRST_TAG + 24;
    private static final int REVOCATION = FIRST_TAG + 25;
    private static final int DIRECTORY_FENCE = FIRST_TAG + 26;
    private static final int LEVEL_RAISE = FIRST_TAG + 29;

    /** A second number says which: 0 for a cut, and else the era of a reopening. */
    private static final int CUT_OR_REOPENING = FIRST_TAG + 31;

    private static final int MARKET = 0x70;
    private static final int NOTICE = 0x71;
    private static final int FIRM_REQUEST = 0x72;
    private static final int QUOTE_FENCE = 0x74;
    private static final int RISK_RECEIPT = 0x75;
    private static final int COMMAND_STEP = 0x76;
    private static final int DELISTED = 0x77;
    private static final int GUARD_DECISION = 0x78;
    private static final int SCOPED_GUARD = 0x79;
    private static final int STEP_WITH_FINGERPRINT = 0x7A;
    private static final int TAGGED_FIRM_REQUEST = 0x7B;

    private static final int COPIED_NOTE = 0x7E;
    private static final int NOTES_COPIED = 0x7F;

    private static final TradingState[] STATES = TradingState.values();

    private ControlCodec() {}

    static void write(Control control, ByteWriter out) {
        if (control instanceof Control.CancelOrder cancel) {
            write(out, CANCEL_ORDER, cancel.sweep(), cancel.account(), cancel.instrument());
            cancel.id().write(out);
        } else if (control instanceof Control.StartMassCancel start) {
            write(out, START_MASS_CANCEL, start.session());
            start.request().write(out);
        } else if (control instanceof Control.Disconnect disconnect) {
            writeDisconnect(disconnect.sessions(), out);
        } else if (control instanceof GuardDecision decision) {
            out.writeByte(GUARD_DECISION);
            decision.writeFields(out);
        } else if (control instanceof Control.Signature signature) {
            write(out, SIGNATURE);
            writeText(signature.operator(), out);
            out.writeVarLong(signature.settings());
        } else if (control instanceof Control.RestoreTrail past) {
            write(out, RESTORE_TRAIL, past.account(), past.instrument());
            past.firstId().write(out);
            past.latestId().write(out);
            out.writeVarLong(past.filledQuantity());
            out.writeVarLong(past.valueHigh());
            out.writeVarLong(past.valueLow());
        } else if (control instanceof Control.TrailsRestored) {
            write(out, TRAILS_RESTORED);
        } else if (control instanceof Control.SetSessionValues set) {
            write(out, SESSION_VALUES);
            EncodedLists.writeCounted(set.values(), SessionValue::write, out);
        } else if (control instanceof Control.CopiedNote copy) {
            write(out, COPIED_NOTE);
            copy.note().write(out);
        } else if (control instanceof Control.NotesCopied done) {
            write(out, NOTES_COPIED, done.firm());
        } else if (control instanceof Control.EndSweep end) {
            write(out, END_SWEEP, end.sweep());
        } else if (control instanceof Control.Swept swept) {
            write(out, SWEPT, swept.sweep(), swept.cause().ordinal(), swept.session());
            swept.request().write(out);
            out.writeVarLong(swept.cancelled());
        } else if (control instanceof MarketControl market) {
            out.writeByte(MARKET);
            MarketControlCodec.write(market, out);
        } else if (control instanceof FirmRequest request) {
            boolean isTagged = request.attemptTag() != Action.NO_ATTEMPT;
            write(out, isTagged ? TAGGED_FIRM_REQUEST : FIRM_REQUEST, request.firm());
            request.id().write(out);
            MarketControlCodec.write(request.control(), out);
            if (isTagged) {
                out.writeVarLong(request.attemptTag());
            }
        } else if (control instanceof RiskReceipt receipt) {
            out.writeByte(RISK_RECEIPT);
            receipt.digest().write(out);
        } else if (control instanceof QuoteFence fence) {
            write(out, QUOTE_FENCE, fence.account(), fence.trippedInstrument(), fence.position());
        } else if (control instanceof CommandStep step) {
            boolean hasFingerprint = step.fingerprint() != CommandStep.NO_FINGERPRINT;
            out.writeByte(hasFingerprint ? STEP_WITH_FINGERPRINT : COMMAND_STEP);
            out.writeWord(step.command(), Long.BYTES);
            out.writeVarLong(step.index());
            if (hasFingerprint) {
                out.writeWord(step.fingerprint(), Long.BYTES);
            }
            MarketControlCodec.write(step.control(), out);
        } else if (control instanceof Notice notice) {
            out.writeByte(NOTICE);
            NoticeCodec.write(notice, out);
        } else {
            writeSetting((Setting) control, out);
        }
    }

    static Control read(ByteReader in) {
        int tag = in.readByte();
        try {
            return switch (tag) {
                case MARKET -> MarketControlCodec.read(in);
                case NOTICE -> NoticeCodec.read(in);
                case QUOTE_FENCE -> new QuoteFence(in.readVarInt(), in.readVarInt(), in.readVarLong());
                case RISK_RECEIPT -> new RiskReceipt(readId(in));
                case FIRM_REQUEST -> new FirmRequest(in.readVarInt(), readId(in), MarketControlCodec.read(in));
                case TAGGED_FIRM_REQUEST ->
                    new FirmRequest(in.readVarInt(), readId(in), MarketControlCodec.read(in), in.readVarLong());
                case COMMAND_STEP, STEP_WITH_FINGERPRINT ->
                    new CommandStep(
                            in.readWord(Long.BYTES),
                            in.readVarInt(),
                            tag == COMMAND_STEP ? CommandStep.NO_FINGERPRINT : in.readWord(Long.BYTES),
                            MarketControlCodec.read(in));
                case LISTING -> readListing(in);
                case ACCOUNTS -> readAccounts(in);
                case DIRECTORY_CHANGE -> DirectoryChange.readFields(in);
                case DIRECTORY_FENCE -> new DirectoryFence(in.readVarInt());
                case CUT_OR_REOPENING -> {
                    int era = in.readVarInt();
                    yield era == 0 ? HistoryCut.readFields(in) : new Reopening(era);
                }
                case DELISTED -> new Delisted(in.readVarInt());
                case LEVEL_RAISE -> new LevelRaise(in.readVarInt());
                case REVOCATION -> new Revocation(in.readWord(Long.BYTES));
                case ACCESS ->
                    new Setting.Access(
                            in.readVarInt(), readText(in), in.readVarInt(), in.readVarInt(), in.readVarInt());
                case SEEDED -> new Setting.Seeded(in.readVarInt());
                case TRADING -> new Setting.Trading(in.readVarInt(), ByteReader.constant(STATES, in.readVarInt()));
                case ASKED_STATE ->
                    new Setting.AskedState(in.readVarInt(), ByteReader.constant(STATES, in.readVarInt()));
                case LIMITS, ENTRY_LIMITS ->
                    new Setting.Limits(
                            in.readVarInt(), in.readVarLong(), in.readVarLong(), in.readVarLong(), tag == LIMITS);
                case BLOCK -> new Setting.Block(in.readVarInt(), in.readVarInt() != 0);
                case RATE -> new Setting.Rate(in.readVarInt(), in.readVarInt());
                case DAY_END -> new Setting.DayEnd(in.readVarInt(), in.readVarInt() != 0, in.readVarLong());
                case GUARD -> new Setting.Guard(in.readVarInt(), in.readVarInt());
                case SCOPED_GUARD -> new Setting.Guard(in.readVarInt(), in.readVarInt(), GuardScope.read(in));
                case GUARD_DECISION -> GuardDecision.readFields(in);
                case START_MASS_CANCEL -> new Control.StartMassCancel(in.readVarInt(), MassCancel.read(in));
                case DISCONNECT -> new Control.Disconnect(List.of(in.readVarInt()));
                case DISCONNECT_MANY ->
                    new Control.Disconnect(EncodedLists.readCounted(in, keys -> (int) keys.readWord(Integer.BYTES)));
                case CANCEL_ORDER ->
                    new Control.CancelOrder(in.readVarLong(), in.readVarInt(), in.readVarInt(), readId(in));
                case SIGNATURE -> new Control.Signature(readText(in), in.readVarInt());
                case RESTORE_TRAIL ->
                    new Control.RestoreTrail(
                            in.readVarInt(),
                            in.readVarInt(),
                            readId(in),
                            readId(in),
                            in.readVarLong(),
                            in.readVarLong(),
                            in.readVarLong());
                case TRAILS_RESTORED -> new Control.TrailsRestored();
                case SESSION_VALUES -> new Control.SetSessionValues(EncodedLists.readCounted(in, SessionValue::read));
                case COPIED_NOTE -> new Control.CopiedNote(SessionRecord.Stored.read(in));
                case NOTES_COPIED -> new Control.NotesCopied(in.readVarInt());
                case END_SWEEP -> new Control.EndSweep(in.readVarLong());
                case SWEPT ->
                    new Control.Swept(
                            in.readVarLong(),
                            CancelCause.of(in.readVarInt()),
                            in.readVarInt(),
                            MassCancel.read(in),
                            in.readVarLong());
                default -> throw new MalformedDataException("unknown record " + tag);
            };
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }

    static <T> T readConstant(T[] values, ByteReader in) {
        return ByteReader.constant(values, in.readVarInt());
    }

    static ClientId readId(ByteReader in) {
        var id = new ClientId();
        id.read(in);
        return id;
    }

    private static void writeDisconnect(List<Integer> sessions, ByteWriter out) {
        if (sessions.size() == 1) {
            write(out, DISCONNECT, sessions.get(0));
        } else {
            write(out, DISCONNECT_MANY);
            EncodedLists.writeCounted(sessions, (session, to) -> to.writeWord(session, Integer.BYTES), out);
        }
    }

    private static void writeSetting(Setting setting, ByteWriter out) {
        if (setting instanceof Setting.Listing listing) {
            out.writeByte(LISTING);
            writeListing(listing, out);
        } else if (setting instanceof Setting.Accounts accounts) {
            out.writeByte(ACCOUNTS);
            writeAccounts(accounts, out);
        } else if (setting instanceof DirectoryChange change) {
            out.writeByte(DIRECTORY_CHANGE);
            change.writeFields(out);
        } else if (setting instanceof DirectoryFence fence) {
            write(out, DIRECTORY_FENCE, fence.era());
        } else if (setting instanceof Delisted) {
            write(out, DELISTED, setting.subject());
        } else if (setting instanceof LevelRaise raise) {
            write(out, LEVEL_RAISE, raise.level());
        } else if (setting instanceof HistoryCut cut) {
            write(out, CUT_OR_REOPENING, 0);
            cut.writeFields(out);
        } else if (setting instanceof Reopening reopening) {
            write(out, CUT_OR_REOPENING, reopening.era());
        } else if (setting instanceof Revocation revocation) {
            out.writeByte(REVOCATION);
            out.writeWord(revocation.digestStart(), Long.BYTES);
        } else if (setting instanceof Setting.Access access) {
            write(out, ACCESS, access.firm());
            writeText(access.gateway(), out);
            out.writeVarLong(access.change());
            out.writeVarLong(access.first());
            out.writeVarLong(access.last());
        } else if (setting instanceof Setting.Seeded seeded) {
            write(out, SEEDED, seeded.firstInstrument());
        } else if (setting instanceof Setting.Trading trading) {
            write(out, TRADING, trading.instrument(), trading.state().ordinal());
        } else if (setting instanceof Setting.AskedState asked) {
            write(out, ASKED_STATE, asked.instrument(), asked.state().ordinal());
        } else if (setting instanceof Setting.Limits limits) {
            int tag = limits.boundsTrades() ? LIMITS : ENTRY_LIMITS;
            write(out, tag, limits.instrument(), limits.maxQuantity(), limits.minPrice(), limits.maxPrice());
        } else if (setting instanceof Setting.Block block) {
            write(out, BLOCK, block.firm(), block.blocked() ? 1 : 0);
        } else if (setting instanceof Setting.Rate rate) {
            write(out, RATE, rate.firm(), rate.perSecond());
        } else if (setting instanceof Setting.DayEnd end) {
            write(out, DAY_END, end.day(), end.finished() ? 1 : 0, end.cancelled());
        } else {
            writeGuard((Setting.Guard) setting, out);
        }
    }

    private static void writeGuard(Setting.Guard guard, ByteWriter out) {
        boolean hasScope = !guard.scope().equals(GuardScope.TIED_ORDERS);
        write(out, hasScope ? SCOPED_GUARD : GUARD, guard.session(), guard.graceMs());
        if (hasScope) {
            guard.scope().write(out);
        }
    }

    static void writeListing(Setting.Listing listing, ByteWriter out) {
        out.writeVarLong(listing.instrument());
        writeText(listing.symbol(), out);
        writeText(listing.tick(), out);
        writeText(listing.lot(), out);
    }

    static Setting.Listing readListing(ByteReader in) {
        return new Setting.Listing(in.readVarInt(), readText(in), readText(in), readText(in));
    }

    static void writeAccounts(Setting.Accounts accounts, ByteWriter out) {
        out.writeVarLong(accounts.firm());
        writeText(accounts.name(), out);
        out.writeVarLong(accounts.first());
        out.writeVarLong(accounts.last());
    }

    static Setting.Accounts readAccounts(ByteReader in) {
        return new Setting.Accounts(in.readVarInt(), readText(in), in.readVarInt(), in.readVarInt());
    }

    static void write(ByteWriter out, int tag, long... numbers) {
        out.writeByte(tag);
        for (long number : numbers) {
            out.writeVarLong(number);
        }
    }

    static void writeText(String ascii, ByteWriter out) {
        out.writeByte(ascii.length());
        ascii.chars().forEach(out::writeByte);
    }

    static String readText(ByteReader in) {
        var text = new StringBuilder();
        for (int left = in.readByte(); left > 0; left--) {
            text.append((char) in.readByte());
        }
        return text.toString();
    }
}
