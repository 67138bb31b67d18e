package halyard.engine.sequencer;

import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.DirectoryChange;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.Reopening;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** An operator's command as one line of the log, since a line for each of thousands of instruments would stall the shard. */
final class ChangeLine {
    private ChangeLine() {}

    static String of(String operator, List<? extends Control> controls) {
        Map<String, StringJoiner> subjects = new LinkedHashMap<>();
        for (Control entry : controls) {
            Control control = entry instanceof CommandStep step ? step.control() : entry;
            if (!(control instanceof Setting setting)) {
                String kind = control.getClass().getSimpleName();
                if (control instanceof MarketControl.OfInstrument named) {
                    subjects.computeIfAbsent(kind, unused -> new StringJoiner(",", kind + " of instrument ", ""))
                            .add(Integer.toString(named.instrument()));
                } else {
                    subjects.putIfAbsent(kind, new StringJoiner(",", kind, ""));
                }
                continue;
            }
            if (setting instanceof Setting.AskedState) {
                continue; // The states that come of it follow.
            }
            StringJoiner alike =
                    subjects.computeIfAbsent(describe(setting), change -> new StringJoiner(",", change, ""));
            if (setting.subject() != 0) {
                alike.add(Integer.toString(setting.subject()));
            }
        }
        var line = new StringJoiner("; ", "journals for " + (operator.isEmpty() ? "an operator" : operator) + ": ", "");
        subjects.values().forEach(change -> line.add(change.toString()));
        return line.toString();
    }

    private static String describe(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            return trading.state().word() + " instrument ";
        }
        if (setting instanceof Setting.Limits limits) {
            return limits.isDefault()
                    ? "no limits on instrument "
                    : "up to " + limits.maxQuantity() + " lots at " + limits.minPrice() + " to " + limits.maxPrice()
                            + " ticks on instrument ";
        }
        if (setting instanceof Setting.Block block) {
            return block.blocked() ? "blocked firm " : "unblocked firm ";
        }
        if (setting instanceof Setting.Rate rate) {
            return (rate.isDefault() ? "no rate limit" : rate.perSecond() + " a second") + " for firm ";
        }
        if (setting instanceof DirectoryChange) {
            return "changes to the directory";
        }
        if (setting instanceof Reopening reopening) {
            return "the opening of era " + reopening.era();
        }
        if (setting instanceof LevelRaise raise) {
            return "feature level " + raise.level();
        }
        if (setting instanceof Revocation revocation) {
            return "revoked key " + revocation;
        }
        if (setting instanceof Setting.Listing listing) {
            return listing.symbol() + " listed as instrument ";
        }
        return setting instanceof Setting.DayEnd end ? "the end of day " + end.day() : setting + " of ";
    }
}
