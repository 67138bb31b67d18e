package halyard.fix.resume;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The positions of one shard whose reports a client has rejected, and so must have again. To fit into a {@link Mark}, the
 * nearest are joined, and the reports between them then come again too.
 *
 * @param spans in order, and apart
 */
public record RejectedReports(List<Span> spans) {
    public static final RejectedReports NONE = new RejectedReports(List.of());

    private static final int MAX_TEXT_LENGTH = 120;
    private static final int RADIX = Character.MAX_RADIX;

    public record Span(long first, long last) {}

    /** Each span is a slash, its distance from the one before, a plus and its length. */
    static RejectedReports parse(String text) {
        var spans = new ArrayList<Span>();
        String[] numbers = text.split("[/+]", -1);
        for (int i = 1; i + 1 < numbers.length; i += 2) {
            long first = Long.parseLong(numbers[i], RADIX) + (spans.isEmpty() ? 0 : spans.get(spans.size() - 1).last);
            spans.add(new Span(first, first + Long.parseLong(numbers[i + 1], RADIX)));
        }
        return new RejectedReports(spans);
    }

    public RejectedReports with(long first, long last) {
        return with(new RejectedReports(List.of(new Span(first, last))));
    }

    RejectedReports with(RejectedReports other) {
        var all = new ArrayList<>(spans);
        all.addAll(other.spans);
        all.sort(Comparator.comparingLong(Span::first));
        for (int i = 1; i < all.size(); i++) {
            if (all.get(i).first <= all.get(i - 1).last + 1) {
                join(all, i--);
            }
        }
        while (textOf(all).length() > MAX_TEXT_LENGTH) {
            int nearest = IntStream.range(1, all.size())
                    .boxed()
                    .min(Comparator.comparingLong(i -> all.get(i).first - all.get(i - 1).last))
                    .orElseThrow();
            join(all, nearest);
        }
        return new RejectedReports(all);
    }

    /** The first of them from a position on. */
    long firstFrom(long position) {
        for (int i = 0; i < spans.size(); i++) {
            Span span = spans.get(i);
            if (span.last >= position) {
                return Math.max(span.first, position);
            }
        }
        return Long.MAX_VALUE;
    }

    String text() {
        return textOf(spans);
    }

    private static String textOf(List<Span> spans) {
        var text = new StringBuilder();
        long before = 0;
        for (Span span : spans) {
            text.append('/').append(Long.toString(span.first - before, RADIX));
            text.append('+').append(Long.toString(span.last - span.first, RADIX));
            before = span.last;
        }
        return text.toString();
    }

    private static void join(List<Span> spans, int second) {
        Span gone = spans.remove(second);
        Span kept = spans.get(second - 1);
        spans.set(second - 1, new Span(kept.first, Math.max(kept.last, gone.last)));
    }
}
