package halyard.venue;

import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The text between the brackets of a list of digests, which changes one digest at a time so that its comments stay. */
final class DigestList {
    /** A pattern for that text. A bracket in a comment doesn't end it. */
    static final String TEXT = "(?:[^]#]++|#.*+)*+";

    private static final Pattern TOKEN = Pattern.compile("#.*|,|[\"']+([0-9a-fA-F]+)[\"']+");

    private String text;

    private DigestList(String text) {
        this.text = text;
    }

    /** Takes out the digests that are not wanted, and adds the new ones at the end. */
    static String change(String text, List<String> wanted, String newline) {
        var list = new DigestList(text);
        List<String> present = list.tokens().stream()
                .filter(DigestList::isDigest)
                .map(DigestList::digestOf)
                .toList();
        present.stream().filter(digest -> !wanted.contains(digest)).forEach(list::remove);
        wanted.stream().filter(digest -> !present.contains(digest)).forEach(digest -> list.add(digest, newline));
        return list.text;
    }

    private void remove(String digest) {
        List<MatchResult> tokens = tokens();
        for (int i = 0; i < tokens.size(); i++) {
            if (isDigest(tokens.get(i)) && digestOf(tokens.get(i)).equals(digest)) {
                // The later text goes first, so that the places before it hold.
                if (i + 1 < tokens.size()) {
                    cut(tokens.get(i + 1));
                }
                cut(tokens.get(i));
                if (i + 1 == tokens.size() && i > 0) {
                    cut(tokens.get(i - 1));
                }
            }
        }
        text = text.contains("\n") ? text : text.strip();
    }

    private void add(String digest, String newline) {
        List<MatchResult> tokens = tokens();
        MatchResult last = tokens.isEmpty() ? null : tokens.get(tokens.size() - 1);
        if (last != null && isDigest(last)) {
            text = text.substring(0, last.end()) + "," + text.substring(last.end());
        }
        String before = text.stripTrailing();
        String gap = text.contains("\n") ? newline + "    " : before.isEmpty() ? "" : " ";
        text = before + gap + VenueText.literal(digest) + text.substring(before.length());
    }

    /** The digests and commas. */
    private List<MatchResult> tokens() {
        return TOKEN.matcher(text)
                .results()
                .filter(token -> !token.group().startsWith("#"))
                .toList();
    }

    private void cut(MatchResult token) {
        text = text.substring(0, token.start()) + text.substring(token.end());
    }

    private static boolean isDigest(MatchResult token) {
        return token.group(1) != null;
    }

    private static String digestOf(MatchResult token) {
        return token.group(1).toLowerCase(Locale.ROOT);
    }
}
