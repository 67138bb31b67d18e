package halyard.load;

import halyard.venue.Firm;
import halyard.venue.Venue;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.Function;

/** The file of {@code FIRM=KEY} lines with which a load logs on. */
public final class FirmKeys {
    public static final String FILE_NAME = "keys.properties";

    private FirmKeys() {}

    /** Refuses a file that lacks the key of one of the venue's firms. */
    public static Function<Firm, String> read(Path file, Venue venue) throws IOException {
        var keys = new Properties();
        keys.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
        for (Firm firm : venue.firms()) {
            if (!keys.containsKey(firm.name())) {
                throw new LoadException(file + " has no key for " + firm.name(), null);
            }
        }
        return firm -> keys.getProperty(firm.name()).strip();
    }
}
