package halyard.cli;

import halyard.inspect.DamageException;
import halyard.inspect.Mark;
import java.io.IOException;
import java.io.Writer;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** What the commands under {@code halyard journal} share: where the replicas are, the output, and the exit status. */
abstract class JournalSubcommand implements Callable<Integer> {
    /** The exit status for damage or a difference, which a script must be able to tell from a mistyped path. */
    static final int UNSOUND = 3;

    @Mixin
    ReplicaOptions source = new ReplicaOptions();

    @ParentCommand
    private @Nullable JournalCommand parent;

    @Spec
    CommandSpec spec = CommandSpec.create();

    /** Returns whether all was sound. */
    abstract boolean run() throws IOException;

    @Override
    public final Integer call() throws IOException {
        try {
            return run() ? ExitCode.OK : UNSOUND;
        } catch (DamageException e) {
            note("halyard: " + e.getMessage());
            return UNSOUND;
        }
    }

    Writer out() {
        return Objects.requireNonNull(parent).out;
    }

    void print(String line) throws IOException {
        out().append(line).append('\n').flush();
    }

    void note(String line) {
        spec.commandLine().getErr().println(line);
    }

    static String count(long number, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
    }

    static final class MarkConverter implements ITypeConverter<Mark> {
        @Override
        public Mark convert(String text) {
            try {
                return Mark.parse(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage() + ", not '" + text + "'");
            }
        }
    }
}
