package halyard.history;

import java.util.HexFormat;

/**
 * What stays on the fast disk of a log file that has moved to the archive.
 *
 * @param checksum the CRC-32 of all its blocks. It is in the copy's name, so no other history's file can pass for it.
 */
record Stub(long start, long end, int checksum) {
    String nameInArchive() {
        return Segments.name(start) + "-" + HexFormat.of().toHexDigits(checksum);
    }
}
