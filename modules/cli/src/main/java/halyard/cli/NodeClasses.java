package halyard.cli;

import halyard.node.WarmUp;
import java.io.IOException;

/** Loads what a node loads as it starts, and exits. The launcher has the JVM archive those classes. */
final class NodeClasses {
    private NodeClasses() {}

    public static void main(String[] none) throws IOException {
        try {
            Halyard.commandLine().execute("node", "--venue", "/dev/null", "--name", "none");
            WarmUp.playForClasses();
        } finally {
            System.exit(0);
        }
    }
}
