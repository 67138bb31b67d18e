package halyard.admin.journal;

import halyard.inspect.DamageException;
import halyard.inspect.Replicas;
import halyard.inspect.UnfetchedException;
import halyard.inspect.Verifier;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Command;

@Command(name = "verify", description = "Checks each replica's checkpoint, journal and history, and that they agree.")
final class JournalVerifyCommand extends JournalSubcommand {
    @Override
    boolean run() throws IOException {
        Replicas replicas = source.replicas();
        var unfetched = new ConcurrentLinkedQueue<UnfetchedException>();
        List<Verifier.Report> reports = replicas.all().parallelStream()
                .<Verifier.Report>mapMulti((replica, verified) -> {
                    try {
                        verified.accept(Verifier.verify(replica));
                    } catch (UnfetchedException e) {
                        unfetched.add(e);
                    }
                })
                .toList();
        long unsound = replicas.unreadable().size();
        for (DamageException damage : replicas.unreadable()) {
            print("DAMAGED: " + damage.getMessage());
        }
        for (Verifier.Report report : reports) {
            print(describe(report));
            for (String finding : report.findings()) {
                print("  " + finding);
            }
            unsound += report.findings().isEmpty() ? 0 : 1;
        }
        // A dispute is no finding, since the findings are what may tell the two sides apart.
        remarkOnAlarms(reports.stream()
                .filter(report -> report.findings().isEmpty())
                .map(Verifier.Report::replica)
                .toList());
        if (unsound == 0 && !unfetched.isEmpty()) {
            throw unfetched.element();
        }
        unfetched.forEach(each -> note(each.getMessage() + "."));
        if (unsound == 0) {
            refuseIfBehind(replicas.all());
        }
        String checked = count(reports.size() + replicas.unreadable().size(), "replica");
        print(unsound == 0 ? "Verified " + checked + ": no damage." : "Damaged: " + unsound + " of " + checked + ".");
        return unsound == 0;
    }

    private static String describe(Verifier.Report report) {
        if (!report.findings().isEmpty()) {
            return report.replica() + ": DAMAGED, in " + report.replica().folder();
        }
        return report.replica() + ": sound; history of " + count(report.actions(), "action") + " and "
                + count(report.fills(), "fill") + " through " + report.end() + "; "
                + count(report.journalBytes(), "byte")
                + " of journal"
                + (report.checkpointPosition() == 0
                        ? ""
                        : " after the checkpoint at position " + report.checkpointPosition())
                + (report.incomplete()
                        ? "; marked incomplete, as a backup or a folder that has yet to catch up is"
                        : "");
    }
}
