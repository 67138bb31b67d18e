package halyard.fix;

import halyard.adapter.WarmUpScript;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.venue.Instrument;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** The warm-up's FIX session. */
final class FixScript implements WarmUpScript {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final String key;
    private final int session;
    private long lastNumber;

    FixScript(String key, int session) {
        this.key = key;
        this.session = session;
    }

    @Override
    public List<String> greetings() {
        return List.of(message('A', "98=0|108=30|141=Y|554=" + key));
    }

    @Override
    public String request(Action action, Instrument instrument, boolean resubmission) {
        String scope = (resubmission ? "97=Y|11=" : "11=") + action.clientId + "|1=" + action.account + "|55="
                + instrument.symbol();
        String quantity = instrument.lot().format(action.quantity);
        String terms = "|38=" + quantity
                + (action.price == Action.MARKET_PRICE
                        ? "|40=1"
                        : "|40=2|44=" + instrument.tick().format(action.price));
        return switch (action.kind) {
            case NEW ->
                message('D', scope + (action.side == Side.BUY ? "|54=1" : "|54=2") + terms + timeInForce(action));
            case REPLACE -> message('G', scope + "|41=" + action.refId + terms);
            case REDUCE -> message('F', scope + "|41=" + action.refId + "|20012=" + quantity);
            case CANCEL -> message('F', scope + "|41=" + action.refId);
        };
    }

    @Override
    public String markOfAnswers() {
        return "8=FIX";
    }

    @Override
    public boolean playsWithoutShards() {
        return false;
    }

    private static String timeInForce(Action order) {
        return switch (order.timeInForce) {
            case IOC -> "|59=3";
            case FOK -> "|59=4";
            default ->
                (order.timeInForce.isForTheDay() ? "|59=0" : "|59=1") + (order.timeInForce.isPostOnly() ? "|18=6" : "");
        };
    }

    private String message(char type, String fields) {
        lastNumber++;
        String body = "35=" + type + "|49=" + session + "|56=HALYARD|34=" + lastNumber + "|52="
                + TIME.format(Instant.now()) + "|" + fields + "|";
        String summed = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\1');
        return summed + "10="
                + Integer.toString(1000 + summed.chars().sum() % 256).substring(1) + '\1';
    }
}
