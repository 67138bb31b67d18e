package halyard.venue;

import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Changes digests, hosts and tenancies in a venue file, and leaves the rest as its owner wrote it, comments included. */
final class VenueEdit {
    private static final String LINE_START = "(?im)^[ \\t]*";
    private static final Pattern CREDENTIALS = Pattern.compile(LINE_START + "\\[[ \\t]*credentials[ \\t]*][^\\r\\n]*");
    private static final Pattern ANY_TABLE = Pattern.compile(LINE_START + "\\[");
    private static final Pattern FIRM = Pattern.compile(LINE_START + "\\[\\[[ \\t]*firm[ \\t]*]]");

    private static final Pattern NODE = Pattern.compile(LINE_START + "\\[\\[[ \\t]*(?:engine|gateway|feed)[ \\t]*]]");
    /** The groups are what comes before the host, and the host. */
    private static final Pattern ADDRESS = Pattern.compile("(" + LINE_START
            + "(?:address|http|fix|monitor|relay)[ \\t]*=[ \\t]*[\"'])([^\"'\\r\\n]+)(?=:[0-9]+[\"'])");

    private static final Pattern TENANCY = Pattern.compile("(" + LINE_START + "tenancy[ \\t]*=[ \\t]*)[0-9_]+");

    private final Path file;
    private final String newline;
    private final Map<Path, String> formerSecrets = new HashMap<>();
    private String text;
    private Venue venue;

    private VenueEdit(Path file) {
        this.file = file;
        text = VenueFile.text(file);
        venue = VenueFile.parse(text, file);
        newline = text.contains("\r\n") ? "\r\n" : "\n";
    }

    /** Writes all of the changes or none, while no other command is changing the file. */
    static synchronized void apply(Path file, Consumer<VenueEdit> changes) {
        VenueFile.read(file);
        Path lock = lockOf(file);
        try (FileChannel channel = FileChannel.open(
                lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            channel.lock();
            if (Files.getAttribute(lock, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(0)) {
                VenueFolder.keepOwner(file, lock);
            }
            var edit = new VenueEdit(file);
            String before = edit.text;
            try {
                changes.accept(edit);
                VenueFolder.writePublic(file, edit.text);
            } catch (RuntimeException failure) {
                // The write can also fail after it has taken effect.
                if (!edit.formerSecrets.isEmpty() && VenueFile.text(file).equals(before)) {
                    edit.putSecretsBack();
                }
                throw failure;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The same for every symbolic link to the file. */
    private static Path lockOf(Path file) {
        try {
            Path real = file.toRealPath();
            return real.resolveSibling("." + real.getFileName() + ".lock");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Venue venue() {
        return venue;
    }

    /** Has a file's text put back if it is changed and the venue file then isn't. */
    void guardSecret(Path secret) {
        if (Files.isRegularFile(secret)) {
            formerSecrets.put(secret, textOf(secret));
        }
    }

    private void putSecretsBack() {
        formerSecrets.forEach((secret, former) -> {
            if (!textOf(secret).equals(former)) {
                VenueFolder.writeSecret(secret, former);
            }
        });
    }

    /** Even a damaged file has one, since that is a reason to replace it. */
    private static String textOf(Path secret) {
        try {
            return new String(Files.readAllBytes(secret), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + secret, e);
        }
    }

    /** The name is in lower case. */
    void listCredentials(String name, String digest) {
        String old = venue.credentials().digests().get(name);
        String line = VenueText.credentialsLine(name, digest);
        Matcher table = CREDENTIALS.matcher(text);
        String next;
        if (old != null) {
            next = text.replaceAll("(?i)" + old, digest);
        } else if (table.find()) {
            next = splice(table.end(), table.end(), newline + line);
        } else {
            int at = endOfTopLevel();
            next = splice(at, at, "[credentials]" + newline + line + newline + newline);
        }
        adopt(next, read -> digest.equals(read.credentials().digests().get(name)));
    }

    void setKeys(Firm firm, KeyRole role, List<String> digests) {
        int index = venue.firms().indexOf(firm);
        int start = FIRM.matcher(text)
                .results()
                .skip(index)
                .findFirst()
                .map(MatchResult::end)
                .orElse(text.length());
        Matcher nextTable = ANY_TABLE.matcher(text);
        int end = nextTable.find(start) ? nextTable.start() : text.length();
        Matcher old = listNamed(VenueText.keyOf(role)).region(start, end);
        Matcher trading = listNamed(VenueText.keyOf(KeyRole.TRADING)).region(start, end);
        String next = text;
        if (old.find()) {
            next = withDigests(old, digests);
        } else if (trading.find()) {
            next = splice(
                    trading.end(), trading.end(), newline + VenueText.keyOf(role) + " = " + VenueText.literal(digests));
        }
        adopt(next, read -> read.firms().get(index).keyDigests(role).equals(digests));
    }

    /** All at once, since one may move to where another was. The hosts are in lower case. */
    void moveHosts(List<String> nodes, Map<String, String> hosts) {
        Venue before = venue;
        String next = text;
        for (String node : nodes) {
            next = withTableOf(
                    next,
                    node,
                    table -> ADDRESS.matcher(table).replaceAll(found -> {
                        String host = hosts.getOrDefault(found.group(2).toLowerCase(Locale.ROOT), found.group(2));
                        return Matcher.quoteReplacement(found.group(1) + host);
                    }));
        }
        adopt(
                next,
                read -> nodes.stream()
                        .allMatch(node -> Credentials.addressesOf(read, node)
                                .equals(Credentials.addressesOf(before, node).stream()
                                        .map(was -> new Address(hosts.getOrDefault(was.host(), was.host()), was.port()))
                                        .toList())));
    }

    void setTenancy(String engine, int tenancy) {
        String next = withTableOf(text, engine, table -> {
            Matcher old = TENANCY.matcher(table);
            return old.find()
                    ? old.replaceFirst("$1" + tenancy)
                    : nameLine(engine).matcher(table).replaceFirst("$0" + newline + "tenancy = " + tenancy);
        });
        adopt(
                next,
                read -> read.engines().stream()
                        .anyMatch(node -> node.name().equals(engine) && node.tenancy() == tenancy));
    }

    private static String withTableOf(String whole, String node, UnaryOperator<String> change) {
        for (Matcher heading = NODE.matcher(whole); heading.find(); ) {
            Matcher nextTable = ANY_TABLE.matcher(whole);
            int end = nextTable.find(heading.end()) ? nextTable.start() : whole.length();
            String table = whole.substring(heading.end(), end);
            if (nameLine(node).matcher(table).find()) {
                return whole.substring(0, heading.end()) + change.apply(table) + whole.substring(end);
            }
        }
        return whole;
    }

    private static Pattern nameLine(String node) {
        return Pattern.compile(LINE_START + "name[ \\t]*=[ \\t]*[\"']" + Pattern.quote(node) + "[\"'][^\\r\\n]*");
    }

    void setOperatorKeys(List<String> digests) {
        adopt(
                withTopList("operator_key_digests", digests),
                read -> read.operatorKeyDigests().equals(digests));
    }

    void addRevokedKey(Revocation revocation) {
        List<String> all = Stream.concat(venue.revokedKeys().stream(), Stream.of(revocation))
                .distinct()
                .map(Revocation::toString)
                .toList();
        adopt(withTopList("revoked_keys", all), read -> read.revokedKeys().contains(revocation));
    }

    private String withTopList(String key, List<String> digests) {
        Matcher old = listNamed(key);
        return old.find()
                ? withDigests(old, digests)
                : splice(
                        endOfTopLevel(), endOfTopLevel(), key + " = " + VenueText.literal(digests) + newline + newline);
    }

    /** Up to the end of its last line. The first group is what lies between its brackets. */
    private Matcher listNamed(String key) {
        return Pattern.compile(LINE_START + key + "[ \\t]*=[ \\t]*\\[(" + DigestList.TEXT + ")][^\\r\\n]*")
                .matcher(text);
    }

    private String withDigests(MatchResult list, List<String> digests) {
        return splice(list.start(1), list.end(1), DigestList.change(list.group(1), digests, newline));
    }

    private int endOfTopLevel() {
        return ANY_TABLE
                .matcher(text)
                .results()
                .findFirst()
                .map(MatchResult::start)
                .orElse(text.length());
    }

    private String splice(int from, int to, String insert) {
        return text.substring(0, from) + insert + text.substring(to);
    }

    private void adopt(String next, Predicate<Venue> isAsMeant) {
        Venue read = VenueFile.parse(next, file);
        if (!isAsMeant.test(read)) {
            throw new InvalidVenueException(file + ": can't edit it; give each key a line of its own, under a heading");
        }
        text = next;
        venue = read;
    }
}
