package halyard.admin.journal;

import halyard.inspect.DamageException;
import halyard.inspect.Freshness.Standing;
import halyard.inspect.Freshness.Verdict;
import halyard.inspect.Mark;
import halyard.inspect.Replica;
import halyard.inspect.StaleException;
import halyard.inspect.UnfetchedException;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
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

    /** The exit status for a folder that is sound, but is or may be behind its shard. */
    static final int STALE = 4;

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
        } catch (StaleException e) {
            note("halyard: " + e.getMessage() + ". Use a current replica, or --as-is to take the folder as it is.");
            return STALE;
        } catch (UnfetchedException e) {
            note("halyard: " + e.getMessage() + ". Use another replica, or wait until this one serves.");
            return STALE;
        }
    }

    /** Ends the command if a replica is behind. If that can't be told, there is only a remark. */
    void refuseIfBehind(List<Replica> chosen) {
        refuseFrom(Standing.BEHIND, chosen);
    }

    /** Ends the command unless each replica is known to have all that was acked. */
    void requireCurrent(List<Replica> chosen) {
        refuseIfDiverged(chosen);
        refuseFrom(Standing.UNKNOWN, chosen);
    }

    /** With {@code --as-is} there is only a remark. */
    void refuseIfDiverged(List<Replica> chosen) {
        if (source.asIs) {
            remarkOnAlarms(chosen);
        } else {
            chosen.forEach(Replica::requireNoAlarm);
        }
    }

    void remarkOnAlarms(List<Replica> chosen) {
        for (Replica replica : chosen) {
            try {
                replica.requireNoAlarm();
            } catch (DamageException e) {
                note(e.getMessage() + ".");
            }
        }
    }

    private void refuseFrom(Standing refused, List<Replica> chosen) {
        List<Replica> live = chosen.stream()
                .filter(replica -> !source.asIs && !ReplicaOptions.isStoredBackup(replica))
                .toList();
        if (live.isEmpty()) {
            return;
        }
        var check = new FreshnessCheck(source.findVenueFile().orElse(null), source.replicas(), this::note);
        List<String> refusals = new ArrayList<>();
        for (Verdict verdict : live.parallelStream().map(check::judge).toList()) {
            if (verdict.standing().compareTo(refused) >= 0) {
                refusals.add(verdict.why());
            } else if (verdict.standing() == Standing.UNKNOWN) {
                note(verdict.why() + ".");
            }
        }
        if (!refusals.isEmpty()) {
            throw new StaleException(String.join("; ", refusals));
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
