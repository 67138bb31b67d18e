package halyard.inspect;

import halyard.inspect.ControlExport.Change;
import halyard.orders.MarketControl;
import halyard.venue.Instrument;
import java.math.BigDecimal;

/** Puts market controls in the words of a {@link ControlExport}. */
record MarketChanges(Names names) {
    Change describe(MarketControl control) {
        if (control instanceof MarketControl.OfInstrument named) {
            Instrument instrument = names.orUnlisted(named.instrument());
            String[] words = (words(named, instrument) + " ").split(" ", 2);
            return new Change(words[0], instrument.symbol(), words[1].strip());
        } else if (control instanceof MarketControl.BlockAccount block) {
            return new Change(
                    block.blocked() ? "account_blocked" : "account_unblocked",
                    firm(block.firm()),
                    "by=" + Cells.word(block.by()) + " account=" + block.account());
        } else if (control instanceof MarketControl.LimitRisk row) {
            MarketControl.RiskLimit limit = row.limit();
            return new Change(
                    "risk_limit",
                    firm(row.firm()),
                    "by=" + Cells.word(row.by()) + " account="
                            + (row.account() == MarketControl.EVERY ? "all" : row.account())
                            + " instrument="
                            + (row.instrument() == MarketControl.EVERY
                                    ? "all"
                                    : names.orUnlisted(row.instrument()).symbol())
                            + (limit == null
                                    ? " removed"
                                    : " long-lots=" + lots(limit.maxLong()) + " short-lots=" + lots(limit.maxShort())));
        }
        return new Change("quotes_pulled", "", "account=" + ((MarketControl.PullQuotes) control).account());
    }

    /** The change, and then its details. */
    private static String words(MarketControl control, Instrument instrument) {
        if (control instanceof MarketControl.StartCall call) {
            return "call kind=" + Cells.word(call.kind()) + " seconds=" + seconds(call.minimumMicros()) + " then="
                    + call.after().word();
        } else if (control instanceof MarketControl.SetCorridor width) {
            return "corridor " + Cells.word(width.corridor()) + "=" + BigDecimal.valueOf(width.basisPoints(), 2) + "%";
        } else if (control instanceof MarketControl.SetLastPrice last) {
            return "reference last=" + instrument.tick().format(last.price());
        } else if (control instanceof MarketControl.SetStaticReference reference) {
            return "reference static=" + instrument.tick().format(reference.price());
        } else if (control instanceof MarketControl.CorrectPrice price) {
            return "price_corrected " + Cells.word(price.kept()) + "="
                    + (price.right() == 0 ? "none" : instrument.tick().format(price.right()));
        } else if (control instanceof MarketControl.SetInterruption length) {
            return "interruption seconds=" + seconds(length.minimumMicros());
        } else if (control instanceof MarketControl.Cancel cancel) {
            return "cancel account=" + cancel.account() + " id=" + cancel.id();
        } else if (control instanceof MarketControl.Bust bust) {
            return "bust sequence=" + bust.sequence() + " fill=" + (bust.index() + 1);
        } else if (control instanceof MarketControl.Unfreeze reset) {
            return "unfreeze account=" + reset.account();
        } else if (control instanceof MarketControl.Protect set) {
            return "protection account=" + set.account() + " window=" + seconds(set.windowMicros()) + " volume-lots="
                    + lots(set.maxVolume()) + " net-lots=" + lots(set.maxNet()) + " freeze="
                    + seconds(set.freezeMicros());
        }
        return control instanceof MarketControl.Delist ? "delisted" : "uncross";
    }

    private String firm(int firm) {
        return names.ofFirm(firm);
    }

    private static String lots(long limit) {
        return limit == MarketControl.UNLIMITED ? "none" : Long.toString(limit);
    }

    private static String seconds(long micros) {
        return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
    }
}
