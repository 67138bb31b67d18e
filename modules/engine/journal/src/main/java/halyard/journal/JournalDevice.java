package halyard.journal;

import halyard.orders.VenueIds;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileDisk;
import halyard.runtime.FileIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a node's {@link CommitLog}, the one file that acks wait for, on a device of its own. The data folder links to it.
 *
 * <p>The log lies in a folder with a random name, which no other device has. So a device that is away can be told from a
 * log that is lost. The name also tells the data folder from its copies, so that none overwrites another's log. Empty
 * files beside the log name its replicas, since the link is lost with the data folder and others may share the device.
 */
public final class JournalDevice {
    private static final Set<String> VOLATILE_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");
    private static final String DRAFT = CommitLog.NAME + ".moving";
    private static final String FOLDER_PREFIX = "halyard-";
    private static final String OWNER_PREFIX = "owner-";

    private JournalDevice() {}

    /**
     * Blocks. Moves the log of a locked data folder if need be, and returns the folder to open it in.
     *
     * @param device a folder on the device, or null to keep the log in the data folder
     * @throws IllegalArgumentException if the device, or the one that has the log, is not there. Nothing has then changed.
     */
    public static Disk place(Path dataFolder, @Nullable Path device, Collection<ReplicaIdentity> owners)
            throws IOException {
        Path present = presentFolder(dataFolder, device);
        String prefix = prefixOf(dataFolder);
        boolean isOwn = !present.equals(dataFolder) && nameOf(present).startsWith(prefix);
        Path wanted = dataFolder;
        if (device != null) {
            requireDurableFolder(device);
            wanted = isOwn && Files.isSameFile(device, present.resolve(".."))
                    ? device.resolve(nameOf(present.toRealPath()))
                    : Files.createTempDirectory(device, prefix);
        }
        var disk = new FileDisk(wanted);
        boolean moves = !Files.isSameFile(wanted, present);
        if (device != null) {
            owners.forEach(owner -> disk.open(fileNameOf(owner)).close());
            disk.syncFolder();
        }
        if (moves) {
            deleteClaimsBesideLink(dataFolder);
            for (String name : keptLogsAndClaimsIn(new FileDisk(present))) {
                copyLog(name, present, wanted);
            }
            copyLog(CommitLog.NAME, present, wanted);
        }
        if (device != null) {
            link(dataFolder, wanted);
            deleteClaimsBesideLink(dataFolder);
        }
        if (isOwn && moves) {
            deleteFormerLog(present);
        }
        return disk;
    }

    /** Blocks. The folder of a written log of any of the replicas, or of one that names nobody, as 0.3.0's don't, unless the venue is newer. */
    public static @Nullable Path findWrittenLog(Path device, Collection<ReplicaIdentity> replicas) {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(device, FOLDER_PREFIX + "*")) {
            for (Path folder : folders) {
                if (Files.isReadable(folder.resolve(CommitLog.NAME))
                        && mayHaveWritten(replicas, new FileDisk(folder))) {
                    return folder;
                }
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean mayHaveWritten(Collection<ReplicaIdentity> replicas, Disk folder) {
        List<String> owners = ownersIn(folder);
        return replicas.stream()
                        .anyMatch(replica -> owners.isEmpty()
                                ? VenueIds.mayHaveUnnamedFiles(replica.venueId())
                                : owners.contains(fileNameOf(replica)))
                && CommitLog.wasWrittenOn(folder);
    }

    private static List<String> keptLogsAndClaimsIn(Disk folder) {
        return Stream.concat(KeptLogs.namesOn(folder).stream(), LogClaim.namesOn(folder).stream())
                .toList();
    }

    private static List<String> ownersIn(Disk folder) {
        return folder.list().stream()
                .filter(name -> name.startsWith(OWNER_PREFIX))
                .toList();
    }

    private static String fileNameOf(ReplicaIdentity owner) {
        return OWNER_PREFIX + HexFormat.of().toHexDigits(owner.venueId()) + "-site-" + owner.site() + "-shard-"
                + owner.shard();
    }

    private static Path presentFolder(Path dataFolder, @Nullable Path device) throws IOException {
        Path link = dataFolder.resolve(CommitLog.NAME);
        if (!Files.isSymbolicLink(link)) {
            return dataFolder;
        }
        Path log = dataFolder.resolve(Files.readSymbolicLink(link));
        if (!nameOf(log).equals(CommitLog.NAME)) {
            throw new IllegalArgumentException(
                    link + " must lead to a file named " + CommitLog.NAME + ", not to " + log);
        }
        Path linked = Objects.requireNonNull(log.getParent());
        if (Files.isDirectory(linked)) {
            return linked;
        }
        if (device != null && Files.isDirectory(device.resolve(nameOf(linked)))) {
            return device.resolve(nameOf(linked)); // The device is now mounted elsewhere.
        }
        throw new IllegalArgumentException("the journal's device is missing, or is another one: there is no " + linked
                + ", which has this engine's latest actions. Mount the device that it last wrote. If that is lost for good, delete the link "
                + link + ", and the replicas will recover from their peers");
    }

    private static void requireDurableFolder(Path device) throws IOException {
        if (!Files.isDirectory(device) || !Files.isWritable(device)) {
            throw new IllegalArgumentException(
                    "'journal' names " + device
                            + ", which is not a folder that this user can write to; mount its device, and make the folder there");
        }
        String type = Files.getFileStore(device).type();
        if (VOLATILE_FILE_SYSTEMS.contains(type)) {
            throw new IllegalArgumentException(
                    "'journal' names " + device + ", which is on a " + type + " and would not outlast a power cut");
        }
    }

    /** A log that is missing stays so, which is how the journals learn of the loss. */
    private static void copyLog(String name, Path from, Path to) throws IOException {
        var disk = new FileDisk(to);
        if (Files.notExists(from.resolve(name))) {
            disk.delete(name);
        } else {
            Files.copy(from.resolve(name), to.resolve(DRAFT), StandardCopyOption.REPLACE_EXISTING);
            try (DiskFile copy = disk.open(DRAFT)) {
                copy.sync();
            }
            disk.rename(DRAFT, name);
        }
        disk.syncFolder();
    }

    /** They no longer follow the log, so they could vouch for a former folder once it is here again. */
    private static void deleteClaimsBesideLink(Path dataFolder) {
        if (Files.isSymbolicLink(dataFolder.resolve(CommitLog.NAME))) {
            var disk = new FileDisk(dataFolder);
            LogClaim.namesOn(disk).forEach(disk::delete);
            disk.syncFolder();
        }
    }

    /** Nothing else goes, since a setting may have put this node's new log in the same folder, or another node's. */
    private static void deleteFormerLog(Path folder) throws IOException {
        var disk = new FileDisk(folder);
        List.of(CommitLog.NAME, CommitLog.UNFINISHED, DRAFT).forEach(disk::delete);
        keptLogsAndClaimsIn(disk).forEach(disk::delete);
        ownersIn(disk).forEach(disk::delete);
        try {
            Files.delete(folder);
        } catch (DirectoryNotEmptyException inUse) {
            // It stays for what else it holds.
        }
    }

    private static void link(Path dataFolder, Path logFolder) throws IOException {
        var disk = new FileDisk(dataFolder);
        Path link = dataFolder.resolve(CommitLog.NAME);
        Path log = logFolder.resolve(CommitLog.NAME);
        if (!Files.isSymbolicLink(link) || !Files.readSymbolicLink(link).equals(log)) {
            disk.delete(DRAFT);
            Files.createSymbolicLink(dataFolder.resolve(DRAFT), log);
            disk.syncFolder();
            disk.rename(DRAFT, CommitLog.NAME);
        }
        disk.syncFolder();
    }

    private static String prefixOf(Path dataFolder) throws IOException {
        FileIdentity identity = FileIdentity.of(dataFolder);
        return FOLDER_PREFIX + Long.toHexString(identity.birthNs() ^ identity.inode()) + "-";
    }

    private static String nameOf(Path path) {
        return String.valueOf(path.getFileName());
    }
}
