package halyard.admin;

import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.venue.AccessKeys;
import halyard.venue.Credentials;
import halyard.venue.DirectoryPlan;
import halyard.venue.Firm;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Lists, adds and revokes firms' and operators' keys, with no restart.",
        subcommands = {KeyCommand.ListKeys.class, KeyCommand.Add.class, KeyCommand.Revoke.class})
public final class KeyCommand {
    private static final String HOLDER = "A firm's name, or 'operator' for the console and the metrics.";
    private static final String BY_FILE = " Each node obeys within a second of getting the changed venue file.";

    @Command(name = "list", description = "Shows each key's holder and digest, and its role unless that is trading.")
    static final class ListKeys extends RulesCommand {
        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            Directory running = operator.directory().glance();
            if (!running.isInForce()) {
                spec.commandLine()
                        .getErr()
                        .println("halyard: no replica gave the directory, so these are the venue file's keys");
            }
            Directory directory = running.isInForce() ? running : DirectoryPlan.of(venue);
            venue.operatorKeyDigests().forEach(digest -> out.println(Credentials.OPERATOR + " " + digest));
            directory
                    .validKeys()
                    .forEach(key -> out.println(directory.nameOf(key.firm()) + " " + key.digest()
                            + (key.role().trades() ? "" : " " + key.role())));
        }
    }

    @Command(name = "add", description = "Makes one more key for a firm or the operators.")
    static final class Add extends RulesCommand {
        @Parameters(paramLabel = "HOLDER", description = HOLDER)
        String holder = "";

        @Option(names = "--out", paramLabel = "K", required = true, description = "A new private file for the key.")
        Path keyFile = Path.of("");

        @Option(
                names = "--role",
                paramLabel = "R",
                description =
                        "Of a firm's key: trading (the default), read-only, market-data, or clearing, which reads ALL firms' orders and trades.")
        String roleName = KeyRole.TRADING.toString();

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            KeyRole role = parse("--role", roleName, KeyRole::named);
            if (holder.equals(Credentials.OPERATOR)) {
                if (!role.trades()) {
                    throw new ParameterException(spec.commandLine(), "only a firm's key has a role");
                }
                out.println(wrote(AccessKeys.add(source.path(), holder, keyFile)) + BY_FILE);
                return;
            }
            Firm firm = AccessKeys.firmNamed(holder, venue);
            if (operator.isStopped()) {
                out.println(wrote(AccessKeys.add(source.path(), holder, role, keyFile))
                        + " No engine is running, so only the venue file has it. A new venue takes it at its first start;"
                        + " any other needs 'halyard venue apply'.");
                return;
            }
            operator.directory().requireChangeable(plan -> plan.admit(firm));
            String digest = AccessKeys.add(source.path(), holder, role, keyFile);
            operator.effects().note();
            operator.directory().change(plan -> plan.addKey(firm, digest, role));
            out.println(wrote(digest) + " It works at every gateway that is in touch.");
        }

        @Override
        String adviceInDoubt() {
            return "the venue file has the key, and 'halyard venue apply' finishes the job";
        }

        private String wrote(String digest) {
            return "Wrote " + keyFile + ", with the digest " + digest + ".";
        }
    }

    @Command(name = "revoke", description = "Revokes a key for good, and ends the sessions that logged on with it.")
    static final class Revoke extends RulesCommand {
        @Parameters(index = "0", paramLabel = "HOLDER", description = HOLDER)
        String holder = "";

        @Parameters(index = "1", paramLabel = "DIGEST", description = "The first 8 or more digits of the key's digest.")
        String digestStart = "";

        @Override
        void run(Venue venue, VenueOperator operator, PrintWriter out) {
            if (holder.equals(Credentials.OPERATOR)) {
                AccessKeys.revoke(source.path(), holder, digestStart);
                out.println("Revoked." + BY_FILE);
            } else if (operator.isStopped()) {
                AccessKeys.revoke(source.path(), holder, digestStart);
                out.println(
                        "Revoked in the venue file. No engine is running; the first gateway that has this file tells the whole venue.");
            } else {
                String digest = AccessKeys.find(
                        venue,
                        holder,
                        digestStart,
                        digestsIn(operator.directory().glance()));
                try {
                    AccessKeys.revoke(source.path(), digest);
                    operator.effects().note();
                } finally { // A file that can't be edited must not keep a key alive.
                    operator.directory().revoke(List.of(Revocation.of(digest)));
                    out.println(
                            "Revoked at every gateway that is in touch. Any other takes no orders until it has heard.");
                }
            }
        }

        @Override
        String adviceInDoubt() {
            return "run it again, or copy the changed venue file to the gateways";
        }

        private List<String> digestsIn(Directory directory) {
            return directory.keys().stream()
                    .filter(key -> holder.equals(directory.nameOf(key.firm())))
                    .map(DirectoryChange.AddKey::digest)
                    .toList();
        }
    }
}
