package halyard.simulator;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.CommandResultDecoder;
import halyard.shardprotocol.sbe.HandoverEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.OverrideStateDecoder;
import halyard.shardprotocol.sbe.QueryOverrideEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.ResumeEncoder;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Gives one replica a command over its own protocol, as the command line does. */
final class Operator implements LinkHandler {
    private static final int MAX_FRAME = 4096;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final Venue identity;
    private final int shard;
    private final Consumer<Link> command;
    private @Nullable String answer;

    private Operator(Venue identity, int shard, Consumer<Link> command) {
        this.identity = identity;
        this.shard = shard;
        this.command = command;
    }

    /** Returns the replica's objection, or an empty text. */
    static String resume(SimulatedVenue venue, SimulatedReplica at, Site without) {
        return resume(venue, at, without, 1);
    }

    static String resume(SimulatedVenue venue, SimulatedReplica at, Site without, int leastEra) {
        return override(venue, at, without, leastEra, Bool.NO, stoppedIn(venue));
    }

    /** With the operator's word that a gateway is stopped, whether or not it is. */
    static String resume(SimulatedVenue venue, SimulatedReplica at, Site without, SimulatedGateway stopped) {
        return resume(venue, at, without, List.of(stopped.node.name()));
    }

    static String resume(SimulatedVenue venue, SimulatedReplica at, Site without, List<String> stopped) {
        return override(venue, at, without, 1, Bool.NO, String.join(" ", stopped));
    }

    /** Like {@link #resume}, into an era that takes no orders. */
    static String recover(SimulatedVenue venue, SimulatedReplica at, Site without) {
        return override(venue, at, without, 1, Bool.YES, stoppedIn(venue));
    }

    /** Unless a story says otherwise, the operator vouches for just the gateways that are down. */
    private static String stoppedIn(SimulatedVenue venue) {
        return venue.gateways.stream()
                .filter(gateway -> !gateway.loop().isAlive())
                .map(gateway -> gateway.node.name())
                .collect(Collectors.joining(" "));
    }

    private static String override(
            SimulatedVenue venue, SimulatedReplica at, Site without, int leastEra, Bool barsOrders, String stopped) {
        return call(
                venue,
                venue.venue,
                at,
                link -> link.commit(new ResumeEncoder()
                        .wrapAndApplyHeader(link.claim(MAX_FRAME), 0, new MessageHeaderEncoder())
                        .missingSite((short) without.ordinal())
                        .leastEra(leastEra)
                        .barsOrders(barsOrders)
                        .gateways(String.join(" ", GatewayNode.namesIn(at.site, venue.venue)))
                        .stoppedGateways(stopped)
                        .limit()));
    }

    /** Ends an override that has not been used. Returns the epoch that the last one began, or 0. */
    static int withdrawOverride(SimulatedVenue venue, SimulatedReplica at) {
        return Integer.parseInt(withdraw(venue, at)[0]);
    }

    /** The same, but it returns the epoch that the replica has promised. */
    static int promiseAfterWithdrawal(SimulatedVenue venue, SimulatedReplica at) {
        return Integer.parseInt(withdraw(venue, at)[1]);
    }

    private static String[] withdraw(SimulatedVenue venue, SimulatedReplica at) {
        return call(
                        venue,
                        venue.venue,
                        at,
                        link -> link.commit(new QueryOverrideEncoder()
                                .wrapAndApplyHeader(link.claim(MAX_FRAME), 0, new MessageHeaderEncoder())
                                .withdraw(Bool.YES)
                                .limit()))
                .split(" ", -1);
    }

    /** Returns the replica's objection, or an empty text. The operator holds the venue file {@code identity}. */
    static String handOver(SimulatedVenue venue, Venue identity, SimulatedReplica at, Site to) {
        return call(
                venue,
                identity,
                at,
                link -> link.commit(new HandoverEncoder()
                        .wrapAndApplyHeader(link.claim(MAX_FRAME), 0, new MessageHeaderEncoder())
                        .site((short) to.ordinal())
                        .limit()));
    }

    /** Returns at once. {@code then} later hears the replica's objection, or an empty text. */
    static void changeRules(
            SimulatedVenue venue, SimulatedReplica at, List<? extends Control> settings, Consumer<String> then) {
        byte[] bytes = EncodedLists.encode(settings, Control::write);
        var operator = new Operator(
                venue.venue,
                at.shard,
                link -> link.commit(new ChangeRulesEncoder()
                        .wrapAndApplyHeader(link.claim(MAX_FRAME + bytes.length), 0, new MessageHeaderEncoder())
                        .putSettings(bytes, 0, bytes.length)
                        .limit()));
        operator.await(venue, operator.dial(venue, at), venue.world.nowNs() + SimulatedVenue.SECOND, then);
    }

    @Override
    public void onOpen(Link link) {
        link.commit(new HelloEncoder()
                .wrapAndApplyHeader(link.claim(MAX_FRAME), 0, header)
                .venueId(identity.id())
                .shardCount(identity.shardCount())
                .shard(shard)
                .limit());
        command.accept(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        var kind = new MessageHeaderDecoder().wrap(frame, 0);
        if (kind.templateId() == CommandResultDecoder.TEMPLATE_ID) {
            answer = new CommandResultDecoder()
                    .wrapAndApplyHeader(frame, 0, kind)
                    .message();
        } else if (kind.templateId() == OverrideStateDecoder.TEMPLATE_ID) {
            var state = new OverrideStateDecoder().wrapAndApplyHeader(frame, 0, kind);
            answer = state.forcedEpoch() + " " + state.promised();
        } else if (kind.templateId() == RefusalDecoder.TEMPLATE_ID) {
            answer = new RefusalDecoder().wrapAndApplyHeader(frame, 0, kind).reason();
        }
    }

    @Override
    public void onClosed(Link link) {
        answer = Objects.requireNonNullElse(answer, "the link closed");
    }

    private FakeLoop dial(SimulatedVenue venue, SimulatedReplica at) {
        FakeLoop loop = venue.world.newLoop("operator", at.site.ordinal());
        loop.connect(at.engine.node.addressOf(at.shard), MAX_FRAME, this);
        return loop;
    }

    private void await(SimulatedVenue venue, FakeLoop loop, long deadlineNs, Consumer<String> then) {
        if (answer == null && venue.world.nowNs() < deadlineNs) {
            venue.world.after(SimulatedVenue.MS, () -> await(venue, loop, deadlineNs, then));
        } else {
            loop.kill();
            then.accept(Objects.requireNonNullElse(answer, "no answer"));
        }
    }

    private static String call(SimulatedVenue venue, Venue identity, SimulatedReplica at, Consumer<Link> command) {
        var operator = new Operator(identity, at.shard, command);
        FakeLoop loop = operator.dial(venue, at);
        venue.world.runUntil(() -> operator.answer != null, SimulatedVenue.SECOND);
        loop.kill();
        return Objects.requireNonNullElse(operator.answer, "no answer");
    }
}
