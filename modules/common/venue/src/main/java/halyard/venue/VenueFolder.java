package halyard.venue;

import halyard.runtime.Drafts;
import halyard.runtime.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Where a venue's keys and certificates lie, beside its file. A machine holds only those that it needs. */
public record VenueFolder(Path root) {
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rw-------");
    private static final Set<PosixFilePermission> PUBLIC = PosixFilePermissions.fromString("rw-r--r--");
    private static final Set<PosixFilePermission> OTHERS = PosixFilePermissions.fromString("------rwx");

    public static VenueFolder beside(Path venueFile) {
        return new VenueFolder(Objects.requireNonNull(venueFile.toAbsolutePath().getParent()));
    }

    public Path venueFile() {
        return root.resolve("venue.toml");
    }

    /** An engine's data folder, unless it is given another. */
    /** Where a feed node keeps its candles. */
    public Path marketData(String node) {
        return root.resolve("market-data").resolve(node);
    }

    public Path data(String node) {
        return root.resolve("data").resolve(node);
    }

    /** What clients verify gateways with. It is no secret. */
    public Path authorityCertificate() {
        return root.resolve("ca.pem");
    }

    /** Signs new credentials. No node needs it. */
    public Path authorityKey() {
        return root.resolve("ca.key");
    }

    public Path credentialsOf(String member) {
        return root.resolve("credentials").resolve(member + ".pem");
    }

    /** The file that says that a shard has been in an era. */
    public Path usedEra(int shard, int era) {
        return root.resolve("eras").resolve("shard-" + shard + "-era-" + era);
    }

    public Path firmKeys() {
        return root.resolve("keys.properties");
    }

    public Path operatorKey() {
        return root.resolve("operator.key");
    }

    /** A new file is its owner's alone. One that was there keeps who may use it, unless that is everybody. */
    public static void writeSecret(Path file, String text) {
        replace(file, text, PRIVATE, former -> Collections.disjoint(former, OTHERS));
    }

    /** A file that was there keeps its permissions, ACL, owner and group. */
    static void writePublic(Path file, String text) {
        replace(file, text, PUBLIC, former -> true);
    }

    static String readSecret(Path file) {
        try {
            if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
                throw new IllegalArgumentException(file + " holds a secret that anyone can read; run chmod 600 on it");
            }
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** In one step, so that nobody reads half of it, and durably. */
    private static void replace(
            Path file, String text, Set<PosixFilePermission> ifNew, Predicate<Set<PosixFilePermission>> mayKeep) {
        try {
            boolean exists = Files.exists(file);
            Path target = exists ? file.toRealPath() : file.toAbsolutePath();
            Path folder = FileDisk.createFolders(Objects.requireNonNull(target.getParent()));
            boolean keepsAccess = exists && mayKeep.test(Files.getPosixFilePermissions(target));
            try (var drafts = new Drafts(folder)) {
                Path draft = keepsAccess ? drafts.copyOf(target) : drafts.blank();
                Path linked = keepsAccess && (int) Files.getAttribute(target, "unix:nlink") > 1
                        ? drafts.linkTo(target)
                        : null;
                Files.setPosixFilePermissions(draft, PRIVATE); // The original may be read-only.
                Files.writeString(draft, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
                if (exists) {
                    keepOwner(target, draft);
                }
                Files.setPosixFilePermissions(draft, keepsAccess ? Files.getPosixFilePermissions(target) : ifNew);
                Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
                // Or a power cut could bring back a file that lists a revoked key.
                new FileDisk(folder).syncFolder();
                if (linked != null) {
                    // Its hard links must change too. The draft stands in while the file itself is half written.
                    overwrite(linked, text);
                    Files.move(linked, target, StandardCopyOption.ATOMIC_MOVE);
                    new FileDisk(folder).syncFolder();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + file, e);
        }
    }

    private static void overwrite(Path file, String text) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        boolean wasReadOnly = !Files.isWritable(file) && file.toFile().setWritable(true);
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
            out.write(bytes);
            out.setLength(bytes.length);
            out.getFD().sync();
        } finally {
            if (wasReadOnly) {
                Files.setPosixFilePermissions(file, permissions);
            }
        }
    }

    /** Or a command that is run with sudo would shut the node out of its own file. */
    static void keepOwner(Path old, Path replacement) throws IOException {
        PosixFileAttributes was = Files.readAttributes(old, PosixFileAttributes.class);
        var view = Files.getFileAttributeView(replacement, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        try {
            view.setGroup(was.group());
            view.setOwner(was.owner());
        } catch (FileSystemException notPermitted) {
            if (!was.permissions().contains(PosixFilePermission.OTHERS_READ)) {
                throw new IllegalArgumentException(
                        old + " would lose its owner or group; run this as " + was.owner() + " or as root",
                        notPermitted);
            }
        }
    }
}
