package halyard.fix.resume;

import halyard.orders.ClientId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The ID of an amendment that got no ack, as a {@link FailedIdLog} stores it.
 *
 * @param firstId of its order. It is empty if the ID no longer stands for what an earlier entry says.
 */
record FailedId(int account, int instrument, ClientId id, ClientId firstId) {
    private static final int RADIX = Character.MAX_RADIX;

    /** An ID may have any character, so it follows its length. */
    private static final Pattern HEAD = Pattern.compile(" ([0-9a-z]{1,6})\\.([0-9a-z]{1,6})\\.([1-9][0-9]?):");

    private static final Pattern LENGTH = Pattern.compile("([0-9]{1,2}):");

    /** Passes over the {@link MessageRange} that a page may begin with. */
    static List<FailedId> parseAll(String text) {
        var all = new ArrayList<FailedId>();
        Matcher head = HEAD.matcher(text).region(Math.max(0, text.indexOf(' ')), text.length());
        Matcher length = LENGTH.matcher(text);
        while (head.lookingAt()) {
            int middle = head.end() + Integer.parseInt(head.group(3));
            if (middle > text.length() || !length.region(middle, text.length()).lookingAt()) {
                break;
            }
            int end = length.end() + Integer.parseInt(length.group(1));
            if (end > text.length()) {
                break;
            }
            all.add(new FailedId(
                    (int) Long.parseLong(head.group(1), RADIX),
                    (int) Long.parseLong(head.group(2), RADIX),
                    ClientId.of(text.substring(head.end(), middle)),
                    end == length.end() ? new ClientId() : ClientId.of(text.substring(length.end(), end))));
            head.region(end, text.length());
        }
        return all;
    }

    /** How the text of every entry for that ID begins. */
    static String key(int account, int instrument, ClientId id) {
        return " " + Integer.toString(account, RADIX) + "." + Integer.toString(instrument, RADIX) + "." + counted(id);
    }

    String key() {
        return key(account, instrument, id);
    }

    String text() {
        return key() + counted(firstId);
    }

    private static String counted(ClientId id) {
        String text = id.isEmpty() ? "" : id.toString();
        return text.length() + ":" + text;
    }
}
