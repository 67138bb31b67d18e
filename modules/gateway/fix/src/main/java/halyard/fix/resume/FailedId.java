package halyard.fix.resume;

import halyard.orders.ClientId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ID of an amendment that got no ack, with the first ID of its order, as a {@link Mark} stores them. */
public record FailedId(int account, int instrument, ClientId id, ClientId firstId) {
    private static final int RADIX = Character.MAX_RADIX;
    /** An ID may have any character, so the two follow their lengths, less one. */
    private static final Pattern HEAD = Pattern.compile(" ([0-9a-z]{1,6})\\.([0-9a-z]{1,6})\\.([0-9a-z])([0-9a-z])");

    static List<FailedId> parseAll(String text) {
        var all = new ArrayList<FailedId>();
        Matcher head = HEAD.matcher(text);
        while (head.lookingAt()) {
            int middle = head.end() + number(head, 3) + 1;
            int end = middle + number(head, 4) + 1;
            if (end > text.length()) {
                break;
            }
            all.add(new FailedId(
                    number(head, 1),
                    number(head, 2),
                    ClientId.of(text.substring(head.end(), middle)),
                    ClientId.of(text.substring(middle, end))));
            head.region(end, text.length());
        }
        return all;
    }

    String text() {
        String own = id.toString();
        String first = firstId.toString();
        return " " + digits(account) + "." + digits(instrument) + "." + digits(own.length() - 1)
                + digits(first.length() - 1) + own + first;
    }

    private static String digits(int number) {
        return Integer.toString(number, RADIX);
    }

    private static int number(Matcher head, int group) {
        return (int) Long.parseLong(head.group(group), RADIX);
    }
}
