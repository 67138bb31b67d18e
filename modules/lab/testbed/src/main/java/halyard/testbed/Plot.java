package halyard.testbed;

import halyard.load.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Latency, throughput and rejects over the time of one load after another, as an SVG that needs no other file. */
final class Plot {
    private static final int LEFT = 80;
    private static final int WIDTH = 860;
    private static final int TOP = 64;
    private static final int HEIGHT = 150;
    private static final int PITCH = HEIGHT + 40;
    private static final int BOTTOM = TOP + 2 * PITCH + HEIGHT;
    private static final String BLUE = "#1f6fb2";
    private static final String RED = "#c8452d";
    private static final String GREY = "#888";

    private record Point(double seconds, Window slice) {}

    private record Mark(double seconds, String event) {}

    private record Series(String name, String color, ToDoubleFunction<Window> value) {}

    private final List<Point> points = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>();
    private double endSeconds;

    /** The time is in the load that will be appended next. */
    void mark(long ns, String event) {
        marks.add(new Mark(endSeconds + ns / 1e9, event));
    }

    void append(List<Window> timeline) {
        double startSeconds = endSeconds;
        for (Window slice : timeline) {
            points.add(new Point(startSeconds + (slice.fromNs() + slice.toNs()) / 2e9, slice));
            endSeconds = startSeconds + slice.toNs() / 1e9;
        }
    }

    String toSvg(String title) {
        List<String> svg = new ArrayList<>();
        svg.add(Text.format(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                LEFT + WIDTH + 24, BOTTOM + 40));
        svg.add("<rect width='100%' height='100%' fill='white'/>");
        svg.add(Text.format("<text x='%d' y='24' font-size='16'>%s</text>", LEFT, title));
        for (Mark mark : marks) {
            svg.add(Text.format(
                    "<path d='M%.1f %dV%d' stroke='#999' stroke-dasharray='3 4'><title>%s</title></path>",
                    x(mark.seconds), TOP, BOTTOM, mark.event));
        }
        addPanel(
                svg,
                0,
                "Latency in North and South, ms",
                true,
                List.of(
                        new Series("p99", RED, Scorecard::p99),
                        new Series(
                                "p50",
                                BLUE,
                                slice -> slice.northAndSouth().count() == 0
                                        ? Double.NaN
                                        : slice.northAndSouth().p50())));
        addPanel(
                svg,
                1,
                "Actions a second",
                false,
                List.of(
                        new Series("offered", GREY, slice -> slice.perSecond(slice.offered())),
                        new Series("acked", BLUE, slice -> slice.perSecond(slice.acksArrived()))));
        addPanel(
                svg,
                2,
                "First attempts a second",
                false,
                List.of(new Series("rejected", RED, slice -> slice.perSecond(slice.rejected()))));
        double step = roundStep(endSeconds / 10);
        for (int i = 0; i * step <= endSeconds; i++) {
            svg.add(Text.format(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%,.0f s</text>", x(i * step), BOTTOM + 18, i * step));
        }
        svg.add("</svg>\n");
        return String.join("\n", svg);
    }

    private void addPanel(List<String> svg, int row, String name, boolean logarithmic, List<Series> all) {
        int top = TOP + row * PITCH;
        double highest = all.stream()
                .flatMapToDouble(series -> points.stream().mapToDouble(point -> height(series, point, logarithmic)))
                .filter(Double::isFinite)
                .max()
                .orElse(0);
        double step = logarithmic ? 1 : roundStep(highest / 5);
        int steps = Math.max(1, (int) Math.ceil(highest / step));
        for (int i = 0; i <= steps; i++) {
            int y = top + HEIGHT - i * HEIGHT / steps;
            svg.add(Text.format("<path d='M%d %dh%d' stroke='#ddd'/>", LEFT, y, WIDTH));
            svg.add(Text.format(
                    "<text x='%d' y='%d' text-anchor='end'>%,.0f</text>",
                    LEFT - 6, y + 4, logarithmic ? Math.pow(10, i) : i * step));
        }
        StringBuilder legend = new StringBuilder(name);
        for (Series series : all) {
            legend.append(Text.format(" <tspan dx='12' fill='%s'>%s</tspan>", series.color, series.name));
            StringBuilder path = new StringBuilder();
            boolean drawing = false;
            for (Point point : points) {
                double y = top + HEIGHT * (1 - height(series, point, logarithmic) / (steps * step));
                if (Double.isFinite(y)) {
                    path.append(Text.format("%s%.1f %.1f", drawing ? "L" : "M", x(point.seconds), y));
                }
                drawing = Double.isFinite(y);
            }
            svg.add(Text.format("<path d='%s' fill='none' stroke='%s'/>", path, series.color));
        }
        svg.add(Text.format("<text x='%d' y='%d'>%s</text>", LEFT, top - 10, legend));
    }

    private static double height(Series series, Point point, boolean logarithmic) {
        double value = series.value.applyAsDouble(point.slice);
        return logarithmic ? Math.log10(Math.max(1, value)) : value;
    }

    private double x(double seconds) {
        return LEFT + WIDTH * seconds / Math.max(1, endSeconds);
    }

    /** The next of 1, 2, 5, 10, 20 and so on. */
    private static double roundStep(double least) {
        double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, least))));
        double rest = least / power;
        return power * (rest <= 1 ? 1 : rest <= 2 ? 2 : rest <= 5 ? 5 : 10);
    }
}
