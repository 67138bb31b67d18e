package halyard.inspect;

import de.siegmar.fastcsv.writer.CsvWriter;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.Definitions;
import halyard.orders.DirectoryChange;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Reopening;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import halyard.venue.EditText;
import halyard.venue.Instrument;
import halyard.venue.Step;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes what operators changed as CSV, one shard after another, each in the order in which it took effect. */
public final class ControlExport {
    private static final String HEADER = "time,operator,change,subject,detail,shard,epoch,position";
    private static final String NONE = "none";

    /** All are plain text, which only {@link #row} makes safe for a spreadsheet. */
    record Change(String kind, String subject, String detail) {}

    private final Names names;
    private final CsvWriter csv;
    private final Consumer<String> notes;
    private final EventReader event = new EventReader();

    private String operator = "";
    private int signedSettings;
    private long lastControlPosition;
    private long count;

    /** A market control's row waits for the end of its group, in which the shard may decline it. */
    private @Nullable List<String> waitingRow;

    private @Nullable MarketControl lastOfCommand;
    private boolean seedHasBegun;

    /** Tells a change to the directory from one that lost its number to another. */
    private Definitions defined = new Definitions();

    public ControlExport(Names names, Writer out, Consumer<String> notes) {
        this.names = names;
        this.notes = notes;
        csv = Cells.writer(out, HEADER);
    }

    public long count() {
        return count;
    }

    /** Writes the changes that are stamped from {@code fromMicros} and before {@code toMicros}. */
    public void write(Replica replica, long fromMicros, long toMicros) throws IOException {
        seedHasBegun = false;
        defined = new Definitions();
        try (var blocks = Blocks.near(replica, 1, notes)) {
            while (blocks.nextAfter(event)) {
                event.wrapBlock(blocks.buffer(), blocks.block());
                boolean wanted = event.timeMicros >= fromMicros && event.timeMicros < toMicros;
                while (event.next()) {
                    if (event.kind == EventKind.EPOCH_START) {
                        signedSettings = 0;
                    } else if (event.kind == EventKind.CONTROL) {
                        onControl(Objects.requireNonNull(event.control), replica.shard(), wanted);
                        lastControlPosition = event.position;
                    }
                    if (event.endsGroup && waitingRow != null) {
                        write(waitingRow);
                        waitingRow = null;
                    }
                }
            }
        } finally {
            csv.flush();
        }
    }

    private void onControl(Control control, int shard, boolean wanted) {
        if (control instanceof Control.Signature signature) {
            operator = signature.operator();
            signedSettings = signature.settings();
            lastOfCommand = null;
        } else if (control instanceof CommandStep
                || control instanceof MarketControl.FinishCommand
                || control instanceof MarketControl.Recount) {
            takeSignature(); // A step that was sent again, a command's end and a recount change no rule.
        } else if (control instanceof MarketControl market && !(market instanceof MarketControl.ByPrimary)) {
            String who = takeSignature() ? operator : "";
            // One command cancels twice, for the two sides of a quote.
            boolean isOtherSide = market instanceof MarketControl.Cancel && market.equals(lastOfCommand);
            lastOfCommand = market;
            if (wanted && !isOtherSide) {
                waitingRow = row(who, new MarketChanges(names).describe(market), shard);
            }
        } else if (control instanceof Notice.Declined && event.position != lastControlPosition) {
            takeSignature(); // It stands in place of a setting.
        } else if (control instanceof Notice.Declined || control instanceof Notice.RepeatedBust) {
            waitingRow = null;
        } else if (control instanceof Setting setting && !comesFromAGateway(setting)) {
            boolean signed = takeSignature();
            // A venue file's definitions are unsigned, and begin with its firms. So was all that 0.1.0's operators
            // gave.
            seedHasBegun |= setting instanceof Setting.Definition && !(setting instanceof Setting.Listing);
            boolean isChange = !(setting instanceof Setting.AskedState); // The states that come of it follow.
            if (isOperators(setting, signed, shard) && wanted && isChange) {
                write(row(signed ? operator : "", describe(setting), shard));
            }
        }
    }

    private boolean takeSignature() {
        boolean signed = signedSettings > 0;
        signedSettings -= signed ? 1 : 0;
        return signed;
    }

    /** Shard 0 decides the directory, and the others only copy it. */
    private boolean isOperators(Setting setting, boolean signed, int shard) {
        if (setting instanceof DirectoryChange change) {
            // No operator signs what a gateway brings back from another shard after a cut.
            boolean isBroughtBack =
                    defined.directory().isInForce() && !(change.edit() instanceof DirectoryChange.Complete);
            return defined.add(change) && (signed || isBroughtBack) && shard == 0;
        }
        if (setting instanceof Setting.Definition
                && !(setting instanceof Revocation || setting instanceof Reopening || setting instanceof LevelRaise)) {
            return !defined.directory().isInForce() && (signed || !seedHasBegun);
        }
        return true;
    }

    /** These are journaled at once, even in the middle of a command. */
    private static boolean comesFromAGateway(Setting setting) {
        return setting instanceof Setting.Guard || setting instanceof Setting.Access;
    }

    private void write(List<String> row) {
        csv.writeRecord(row);
        count++;
    }

    private List<String> row(String who, Change change, int shard) {
        return List.of(
                Cells.time(event.timeMicros),
                Cells.text(who),
                change.kind,
                Cells.text(change.subject),
                Cells.text(change.detail),
                Integer.toString(shard),
                Integer.toString(event.epoch),
                Long.toString(event.position));
    }

    private Change describe(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            return new Change(Cells.word(trading.state()), symbolOf(setting), "");
        }
        if (setting instanceof Setting.Limits limits) {
            return new Change("limits", symbolOf(setting), describeLimits(limits));
        }
        if (setting instanceof Setting.Block block) {
            return new Change(block.blocked() ? "blocked" : "unblocked", firmOf(setting), "");
        }
        if (setting instanceof Setting.Rate rate) {
            return new Change("rate", firmOf(setting), "per-second=" + (rate.isDefault() ? NONE : rate.perSecond()));
        }
        if (setting instanceof Setting.Listing listing) {
            return new Change("listed", listing.symbol(), "tick=" + listing.tick() + " lot=" + listing.lot());
        }
        if (setting instanceof DirectoryChange change) {
            EditText text = EditText.of(change.edit(), names::ofFirm);
            return new Change(text.kind(), text.subject(), text.detail());
        }
        if (setting instanceof Reopening reopening) {
            return new Change("reopened", "", "era=" + reopening.era());
        }
        if (setting instanceof LevelRaise raise) {
            return new Change("upgraded", "", "level=" + raise.level());
        }
        if (setting instanceof Revocation revocation) {
            return new Change("key_revoked", "", "key=" + revocation);
        }
        if (setting instanceof Setting.DayEnd end) {
            return new Change("end_of_day", "", "day=" + end.day());
        }
        return new Change("other", "", setting.toString());
    }

    private String describeLimits(Setting.Limits limits) {
        Instrument instrument = instrumentOf(limits);
        Setting.Limits widest = Setting.Limits.widest(limits.instrument());
        return "max-quantity=" + format(instrument.lot(), limits.maxQuantity(), widest.maxQuantity())
                + " min-price=" + format(instrument.tick(), limits.minPrice(), widest.minPrice())
                + " max-price=" + format(instrument.tick(), limits.maxPrice(), widest.maxPrice());
    }

    private static String format(Step step, long steps, long widest) {
        return steps == widest ? NONE : step.format(steps);
    }

    private String symbolOf(Setting setting) {
        return instrumentOf(setting).symbol();
    }

    private Instrument instrumentOf(Setting setting) {
        return names.orUnlisted(setting.subject());
    }

    private String firmOf(Setting setting) {
        return names.ofFirm(setting.subject());
    }
}
