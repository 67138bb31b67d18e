package halyard.admin.journal;

import halyard.inspect.Comparison;
import halyard.inspect.Mark;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "compare", description = "Checks that the replicas of each shard have the very same events.")
final class JournalCompareCommand extends JournalSubcommand {
    @Option(
            names = "--through",
            paramLabel = "MARK",
            split = ",",
            converter = MarkConverter.class,
            description = "Prints each replica's digest through its shard's mark, to compare with other machines'."
                    + " 'verify' prints marks.")
    List<Mark> through = new ArrayList<>();

    @Override
    boolean run() throws IOException {
        Replicas replicas = source.replicas();
        Collection<List<Replica>> shards = replicas.all().stream()
                .collect(Collectors.groupingBy(Replica::shard, TreeMap::new, Collectors.toList()))
                .values();
        replicas.unreadable().forEach(damage -> note("halyard: " + damage.getMessage()));
        boolean same = through.isEmpty() ? compare(shards, replicas.unreadable().isEmpty()) : printDigests(shards);
        return same && replicas.unreadable().isEmpty();
    }

    private boolean compare(Collection<List<Replica>> shards, boolean allReadable) throws IOException {
        for (List<Replica> shard : shards) {
            if (shard.size() < 2 && allReadable) {
                throw new IllegalArgumentException("there is only one replica of shard "
                        + shard.get(0).shard() + "; give another folder, or use --through on each machine");
            }
        }
        boolean same = true;
        for (Comparison each : shards.parallelStream()
                .filter(shard -> shard.size() > 1)
                .map(Comparison::of)
                .toList()) {
            print("shard " + each.replicas().get(0).shard() + ": " + describe(each));
            same &= each.difference() == null;
        }
        return same;
    }

    private boolean printDigests(Collection<List<Replica>> shards) throws IOException {
        boolean same = true;
        for (List<Replica> shard : shards) {
            Mark mark = Mark.of(shard.get(0).shard(), through);
            Set<Long> digests = new HashSet<>();
            for (Replica replica : shard) {
                long digest = Comparison.digest(replica, mark);
                digests.add(digest);
                print(replica + ": digest " + HexFormat.of().toHexDigits(digest) + " through " + mark);
            }
            same &= digests.size() == 1;
        }
        return same;
    }

    private static String describe(Comparison comparison) {
        if (comparison.difference() != null) {
            return "DIFFERENT " + comparison.difference();
        }
        long common = Collections.min(comparison.ends());
        var sites = new StringJoiner(", ");
        var ahead = new StringBuilder();
        for (int i = 0; i < comparison.ends().size(); i++) {
            String site = Comparison.nameOf(comparison.replicas(), i);
            sites.add(site);
            if (comparison.ends().get(i) > common) {
                ahead.append("; ")
                        .append(site)
                        .append(" goes on to ")
                        .append(comparison.ends().get(i));
            }
        }
        return sites + " are the same through position " + common + ahead;
    }
}
