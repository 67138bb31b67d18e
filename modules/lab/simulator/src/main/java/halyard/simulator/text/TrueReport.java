package halyard.simulator.text;

import halyard.orders.MarketControl;
import org.jspecify.annotations.Nullable;

/** What a session is owed for one step of an order. The order is as that step left it. */
sealed interface TrueReport {
    Sequenced cause();

    /** What its ExecID has after those of the other reports of its action. */
    String suffix();

    /** Its ExecID over FIX, which serves to name it everywhere. */
    default String name() {
        return nameOf(cause().action().instrument, cause().epoch(), cause().sequence()) + suffix();
    }

    /** Of the order that it is about. */
    default String firstId() {
        return cause().firstId();
    }

    /** A mass quote's own ack tells of its sides, and of its session's that they replace. */
    default boolean isSentOverFix() {
        if (!cause().action().isQuote()) {
            return true;
        }
        return this instanceof Cut cut
                ? cut.order().origin().action().session != cause().action().session
                : !(this instanceof Ack) && cause().fillCount() > 0;
    }

    static String nameOf(int instrument, int epoch, long sequence) {
        return instrument + "-" + epoch + "-" + sequence;
    }

    /** The order is as before the action's fills, and null if there is none. {@code previousId} was its latest ID. */
    record Ack(Sequenced cause, @Nullable TrueOrder order, String previousId) implements TrueReport {
        @Override
        public String suffix() {
            return "";
        }
    }

    record Fill(Sequenced cause, TrueOrder order, boolean isMaker, int index, long price, long quantity)
            implements TrueReport {
        @Override
        public String firstId() {
            return order.origin().id();
        }

        static String suffixOf(boolean isMaker, int index) {
            return (isMaker ? "-M" : "-T") + index;
        }

        @Override
        public String suffix() {
            return suffixOf(isMaker, index);
        }
    }

    record Bust(Sequenced cause, TrueOrder order, boolean isMaker, MarketControl.Bust trade) implements TrueReport {
        @Override
        public String firstId() {
            return order.origin().id();
        }

        static String suffixOf(boolean isMaker) {
            return isMaker ? "-M" : "-T";
        }

        @Override
        public String suffix() {
            return suffixOf(isMaker);
        }

        String nameOfFill() {
            return nameOf(trade.instrument(), trade.epoch(), trade.sequence()) + Fill.suffixOf(isMaker, trade.index());
        }
    }

    /** What a requote or self-trade prevention has done to a resting order. */
    record Cut(Sequenced cause, TrueOrder order) implements TrueReport {
        @Override
        public String firstId() {
            return order.origin().id();
        }

        @Override
        public String suffix() {
            return "-X" + order.origin().sequence();
        }
    }

    /** What it has taken from the incoming one, before the fill with this index. Only FIX has it, and it has no report number. */
    record Decrement(Sequenced cause, TrueOrder order, int index) implements TrueReport {
        @Override
        public String suffix() {
            return "-D" + index;
        }
    }

    /** Likewise. */
    record CancelledRest(Sequenced cause, TrueOrder order) implements TrueReport {
        @Override
        public String suffix() {
            return "-C";
        }
    }
}
