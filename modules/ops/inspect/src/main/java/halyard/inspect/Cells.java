package halyard.inspect;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.Writer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Pattern;

/** Values as they are written in the tool's CSV. */
final class Cells {
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final int UUID_LENGTH = 36;
    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern VALUE_IN_WORDS = Pattern.compile(
            "(true|false) *|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ ./-]*[0-9].*",
            Pattern.CASE_INSENSITIVE);

    private Cells() {}

    static CsvWriter writer(Writer out, String header) {
        return CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out).writeRecord(header.split(","));
    }

    static String time(long micros) {
        return TIME.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /**
     * Puts an apostrophe before text that a spreadsheet could take for a formula, number, date or truth value. One also
     * follows each semicolon, where a spreadsheet that splits on those would start a cell.
     */
    static String text(Object value) {
        String text = value.toString();
        return (text.isEmpty() || staysText(text) ? text : "'" + text).replace(";", ";'");
    }

    private static boolean staysText(String text) {
        if (text.length() == UUID_LENGTH && UUID.matcher(text).matches()) {
            return true;
        }
        return Character.isLetter(text.charAt(0))
                && !VALUE_IN_WORDS.matcher(text).matches();
    }
}
