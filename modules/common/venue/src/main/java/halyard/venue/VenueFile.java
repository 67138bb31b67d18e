package halyard.venue;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Reads and writes the venue file, which docs/venue-file.md describes. */
public final class VenueFile {
    public static final int MAX_SHARDS = 256;
    public static final int MAX_TENANCY = 1_000_000;

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private VenueFile() {}

    /** Throws {@link InvalidVenueException} if the file is absent or wrong. */
    public static Venue read(Path file) {
        return parse(text(file), file);
    }

    /** Replaces the file in one step, so that a node never reads half of it. */
    public static void write(Venue venue, Path file) {
        VenueFolder.writePublic(file, VenueText.of(venue));
    }

    static String text(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException e) {
            throw new InvalidVenueException(file + ": there is no such venue file");
        } catch (CharacterCodingException e) {
            throw new InvalidVenueException(file + ": a venue file must be text in UTF-8");
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + file, e);
        }
    }

    static Venue parse(String text, Path file) {
        String toml = (text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text)
                .lines()
                .collect(Collectors.joining("\n"));
        var source = new Source(file.toString(), toml);
        try {
            return new VenueParser(new TomlMapper().readTree(toml), source).parse(VenueFolder.beside(file));
        } catch (InvalidVenueException e) {
            throw source.problem(e.spot, String.valueOf(e.getMessage()));
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            int line = location == null ? 0 : location.getLineNr();
            throw source.problem(line, "not valid TOML: " + e.getOriginalMessage() + lookalikeOn(toml, line));
        }
    }

    /** Word processors and web pages put in quotes and spaces that look right and aren't. */
    private static String lookalikeOn(String toml, int line) {
        return toml.lines()
                .skip(Math.max(0, line - 1))
                .limit(1)
                .flatMapToInt(text -> text.split("#", 2)[0].codePoints())
                .filter(character -> character > '~')
                .mapToObj(
                        character -> "; the line has a " + Character.getName(character) + ", which is not plain ASCII")
                .findFirst()
                .orElse("");
    }
}
