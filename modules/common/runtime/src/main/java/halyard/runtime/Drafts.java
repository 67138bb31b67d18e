package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A private folder in which a file is prepared, so that nobody opens it before it has its final permissions. */
public final class Drafts implements AutoCloseable {
    private final Path folder;

    public Drafts(Path parent) throws IOException {
        folder = Files.createTempDirectory(parent, ".halyard-");
    }

    /** An empty file, which inherits what any new one in the parent would. */
    public Path blank() throws IOException {
        return Files.createFile(folder.resolve("blank"));
    }

    /** It has the original's ACL and other extended attributes, which the JDK can carry over in no other way. */
    public Path copyOf(Path original) throws IOException {
        // Or the copy of a file with no ACL would inherit one.
        Linux.call("removexattr", folder.toString(), "system.posix_acl_default");
        return Files.copy(original, folder.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    }

    /** One more name for the original itself. */
    public Path linkTo(Path original) throws IOException {
        return Files.createLink(folder.resolve("link"), original);
    }

    @Override
    public void close() throws IOException {
        FolderTree.delete(folder);
    }
}
