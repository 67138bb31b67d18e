package halyard.gateway.uplink;

import halyard.orders.ByteReader;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.runtime.Link;
import halyard.shardprotocol.sbe.AmbiguousDecoder;
import halyard.shardprotocol.sbe.CreditDecoder;
import halyard.shardprotocol.sbe.DiskIsBusyDecoder;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.GuardAnswerDecoder;
import halyard.shardprotocol.sbe.GuardedDecoder;
import halyard.shardprotocol.sbe.LaterGenerationDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.OpenAmongDecoder;
import halyard.shardprotocol.sbe.RejectDecoder;
import halyard.shardprotocol.sbe.RepeatDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.UndecidedDecoder;
import halyard.shardprotocol.sbe.UnguardedDecoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Decodes what one replica sends, and tells the shard's {@link ReplicaListener}. */
final class ReplicaReader implements ReplicaSocket.Reader {
    private static final RejectCause[] CAUSES = RejectCause.values();

    private final CoreLinks core;
    private final ReplicaLink replica;
    private final KnownDefinitions knownDefinitions;
    private final ReplicaListener listener;
    private final RepeatedGroup repeated = new RepeatedGroup();
    private final ReplicaStatusDecoder status = new ReplicaStatusDecoder();
    private final EventsDecoder events = new EventsDecoder();
    private final CreditDecoder credit = new CreditDecoder();
    private final RejectDecoder reject = new RejectDecoder();
    private final UndecidedDecoder undecided = new UndecidedDecoder();
    private final DiskIsBusyDecoder diskIsBusy = new DiskIsBusyDecoder();
    private final RepeatDecoder repeat = new RepeatDecoder();
    private long repeatedAttempt = -1;

    ReplicaReader(CoreLinks core, ReplicaLink replica, KnownDefinitions knownDefinitions, ReplicaListener listener) {
        this.core = core;
        this.replica = replica;
        this.knownDefinitions = knownDefinitions;
        this.listener = listener;
    }

    @Override
    public void onOpen(Link link) {
        replica.requests.open(link);
    }

    @Override
    public void onLost() {
        core.onNews();
        replica.onLost();
        repeatedAttempt = -1;
        listener.onReplicaChanged(replica);
    }

    @Override
    public void onFrame(MessageHeaderDecoder header, DirectBuffer frame) {
        if (header.templateId() == EventsDecoder.TEMPLATE_ID) {
            onEvents(header, frame); // Outside the try: the live stream can't go on from half a block.
            return;
        }
        try {
            switch (header.templateId()) {
                case CreditDecoder.TEMPLATE_ID -> onCredit(header, frame);
                case ReplicaStatusDecoder.TEMPLATE_ID -> onStatus(header, frame);
                default -> onAnswer(header, frame);
            }
        } catch (MalformedDataException e) {
            replica.drop("it sent a malformed frame: " + e.getMessage());
        }
    }

    /** Whatever throws {@link MalformedDataException} does so before it acts. */
    private void onAnswer(MessageHeaderDecoder header, DirectBuffer frame) {
        core.onNews();
        switch (header.templateId()) {
            case RejectDecoder.TEMPLATE_ID -> {
                reject.wrapAndApplyHeader(frame, 0, header);
                listener.onReject(replica, reject.attempt(), ByteReader.constant(CAUSES, reject.cause()));
            }
            case GuardedDecoder.TEMPLATE_ID -> {
                var guarded = new GuardedDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onGuarded(guarded.connection(), guarded.graceMs());
            }
            case UnguardedDecoder.TEMPLATE_ID -> {
                var unguarded = new UnguardedDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onUnguarded(unguarded.connection(), unguarded.disconnect());
            }
            case GuardAnswerDecoder.TEMPLATE_ID -> {
                var answer = new GuardAnswerDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onGuardAnswer(answer.session(), answer.request(), answer.graceMs());
            }
            case LaterGenerationDecoder.TEMPLATE_ID -> {
                var later = new LaterGenerationDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onHolder(later.session(), later.generation());
            }
            case AmbiguousDecoder.TEMPLATE_ID ->
                listener.onAmbiguous(new AmbiguousDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .attempt());
            case UndecidedDecoder.TEMPLATE_ID ->
                listener.onUndecided(
                        undecided.wrapAndApplyHeader(frame, 0, header).attempt());
            case DiskIsBusyDecoder.TEMPLATE_ID ->
                listener.onDiskIsBusy(
                        diskIsBusy.wrapAndApplyHeader(frame, 0, header).attempt());
            case OpenAmongDecoder.TEMPLATE_ID -> {
                var flags = new UnsafeBuffer();
                var answer = new OpenAmongDecoder().wrapAndApplyHeader(frame, 0, header);
                answer.wrapFlags(flags);
                listener.onOpenAmong(answer.request(), flags);
            }
            case FilteredDecoder.TEMPLATE_ID -> {
                replica.filterVersion = Math.max(replica.filterVersion, EventFilter.versionEchoedBy(header, frame));
                listener.onFiltered(replica.filterVersion);
            }
            case RepeatDecoder.TEMPLATE_ID -> onRepeat(header, frame);
            case ShardRulesDecoder.TEMPLATE_ID -> onRules(new ShardRulesDecoder().wrapAndApplyHeader(frame, 0, header));
            default -> listener.onQueryAnswer(header, frame);
        }
    }

    private void onCredit(MessageHeaderDecoder header, DirectBuffer frame) {
        credit.wrapAndApplyHeader(frame, 0, header);
        replica.requests.onReleased(credit.orders(), credit.urgent());
        listener.onCredit();
    }

    private void onStatus(MessageHeaderDecoder header, DirectBuffer frame) {
        status.wrapAndApplyHeader(frame, 0, header);
        if (status.epoch() < 0 || status.position() < 0 || status.historyOffset() < 0) {
            throw new MalformedDataException("a status has a negative number");
        }
        if (status.phase() != replica.phase || status.epoch() != replica.epoch) {
            core.onNews();
        }
        replica.onStatus(status, core.context.loop().nanoTime());
        if (replica.isInServingPhase()) {
            listener.onEpoch(replica.epoch);
        }
        listener.onReplicaChanged(replica);
    }

    private void onEvents(MessageHeaderDecoder header, DirectBuffer frame) {
        events.wrapAndApplyHeader(frame, 0, header);
        int start = events.limit() + EventsDecoder.blocksHeaderLength();
        if (replica.answersClients()) {
            listener.onEvents(replica, events.historyOffset(), frame, start, start + events.blocksLength());
        }
    }

    private void onRules(ShardRulesDecoder rules) {
        int start = rules.limit() + ShardRulesDecoder.settingsHeaderLength();
        List<Setting> settings = core.uplink.definitions.decode(rules.buffer(), start, rules.settingsLength());
        if (replica.answersClients()) {
            listener.onRules(rules.position(), rules.lastRetiredInstrument(), settings);
            knownDefinitions.onRules(rules.omittedHash(), rules.definitionsHash());
        }
    }

    private void onRepeat(MessageHeaderDecoder header, DirectBuffer frame) {
        repeat.wrapAndApplyHeader(frame, 0, header);
        if (repeat.attempt() != repeatedAttempt) {
            repeatedAttempt = repeat.attempt();
            repeated.begin(repeat.position(), repeat.epoch(), repeat.timeMicros());
            repeated.holder = repeat.holder();
        }
        if (repeated.append(frame, repeat.limit() + RepeatDecoder.eventsHeaderLength(), repeat.eventsLength())) {
            listener.onRepeat(repeatedAttempt, repeated);
            repeatedAttempt = -1;
        }
    }
}
