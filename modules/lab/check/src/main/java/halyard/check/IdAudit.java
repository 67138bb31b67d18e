package halyard.check;

import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/** The second pass: brings together all that concerns one client ID, from every client, and checks that it agrees. */
final class IdAudit {
    private static final int ATTEMPT = 0;
    private static final int ACK = 1;
    private static final int REFERENCE = 2;
    private static final int VENUE_STEP = 3;

    /** Files facts under their IDs. */
    static final class Dealer {
        private final Piles.Dealer piles;
        private final int pileCount;
        private final int lane;

        Dealer(Evidence evidence, int lane) {
            this.lane = lane;
            piles = evidence.byId.new Dealer();
            pileCount = evidence.idPileCount;
        }

        void attempt(Attempt attempt) {
            attempt.code(begin(attempt.id(), ATTEMPT));
        }

        void ack(SeenAck ack) {
            if (ack.isByVenue()) {
                ack.code(begin(new ScopedId(ack.account, ack.stamp.instrument, ack.refId), VENUE_STEP));
                return;
            }
            ack.code(begin(new ScopedId(ack.account, ack.stamp.instrument, ack.clientId), ACK));
            if (ack.hasRef()) {
                Coder out = begin(new ScopedId(ack.account, ack.stamp.instrument, ack.refId), REFERENCE);
                out.number(Integer.toUnsignedLong(ack.account));
                out.number(ack.stamp.instrument);
                out.id(ack.refId);
                out.number(ack.stamp.sequence);
                out.flag(ack.kind == ActionKind.CANCEL);
            }
        }

        void finish() {
            piles.finish();
        }

        private Coder begin(ScopedId id, int tag) {
            Coder out = piles.onto(id.pile(pileCount));
            out.integer(tag);
            out.integer(lane);
            return out;
        }
    }

    private static final class Story {
        final List<Attempt> attempts = new ArrayList<>(1);
        final List<SeenAck> acks = new ArrayList<>(1);

        /** The second acks of a quote. */
        final List<SeenAck> offers = new ArrayList<>(0);
        /** The sequence numbers of the actions that named this ID as their ref. */
        final List<Long> references = new ArrayList<>(0);

        /** The reports that the venue cancelled or triggered the order with this ID. */
        final List<SeenAck> venueSteps = new ArrayList<>(0);

        long firstCancel = Long.MAX_VALUE;
    }

    private final Evidence evidence;
    private final Findings findings;
    private final History.Dealer history;
    private final Map<ScopedId, Story> stories = new LinkedHashMap<>();

    private IdAudit(Evidence evidence) {
        this.evidence = evidence;
        findings = evidence.findings;
        history = new History.Dealer(evidence);
    }

    static void run(Evidence evidence, long pile) {
        var audit = new IdAudit(evidence);
        audit.gather(evidence.byId.take(pile));
        audit.stories.forEach(audit::check);
        audit.history.finish();
    }

    private void gather(DirectBuffer facts) {
        ByteReader in = new ByteReader().wrap(facts, 0, facts.capacity());
        var coder = new Coder.Reading(in);
        while (in.hasMore()) {
            int tag = in.readVarInt();
            int lane = in.readVarInt();
            if (tag == ATTEMPT) {
                var attempt = new Attempt();
                attempt.code(coder);
                attempt.lane = lane;
                story(attempt.id()).attempts.add(attempt);
            } else if (tag == ACK) {
                var ack = new SeenAck();
                ack.code(coder);
                ack.lane = lane;
                Story story = story(new ScopedId(ack.account, ack.stamp.instrument, ack.clientId));
                (ack.form == SeenAck.Form.OFFER ? story.offers : story.acks).add(ack);
            } else if (tag == VENUE_STEP) {
                var ack = new SeenAck();
                ack.code(coder);
                story(new ScopedId(ack.account, ack.stamp.instrument, ack.refId))
                        .venueSteps
                        .add(ack);
            } else {
                var id = new ScopedId((int) in.readVarLong(), in.readVarInt(), new ClientId());
                id.id().read(in);
                Story story = story(id);
                long sequence = in.readVarLong();
                story.references.add(sequence);
                story.firstCancel = coder.flag(false) ? Math.min(story.firstCancel, sequence) : story.firstCancel;
            }
        }
    }

    private void check(ScopedId id, Story story) {
        if (!story.venueSteps.isEmpty()) {
            story.venueSteps.stream()
                    .collect(Collectors.groupingBy(
                            ack -> List.of(ack.orderId, ack.form), LinkedHashMap::new, Collectors.toList()))
                    .values()
                    .forEach(reports -> checkVenueStep(story, reports));
        }
        if (!story.offers.isEmpty()) {
            checkAcks(story.offers, story);
        }
        if (story.acks.isEmpty()) {
            if (story.attempts.stream().anyMatch(attempt -> !attempt.refused)) {
                findings.count(Verdict.IN_DOUBT);
                boolean mayBeQuote = story.attempts.stream().anyMatch(attempt -> attempt.action.isQuote());
                evidence.inDoubt.merge(id.instrument(), mayBeQuote ? 2L : 1L, Long::sum);
            } else if (!story.attempts.isEmpty()) {
                findings.count(Verdict.REFUSED);
            }
            return;
        }
        checkAcks(story.acks, story);
        for (long reference : story.references) {
            history.reference(id.instrument(), reference, story.acks.get(0).stamp.sequence);
        }
    }

    /** It leaves the first outcome at the head of the list. */
    private void checkAcks(List<SeenAck> acks, Story story) {
        acks.sort((a, b) ->
                a.repeat != b.repeat ? Boolean.compare(a.repeat, b.repeat) : Long.compare(a.seenAt, b.seenAt));
        SeenAck first = acks.get(0);
        history.acked(join(first, story));
        for (SeenAck later : acks.subList(1, acks.size())) {
            if (!later.repeat && !later.stamp.sameAs(first.stamp)) {
                findings.report(Promise.IDEMPOTENT, later, "is a second action with the ID of " + first);
                history.acked(join(later, story));
            } else if (!later.sameOutcomeAs(first)) {
                findings.report(Promise.IDEMPOTENT, later, "differs from " + first);
            } else if (!later.repeat && later.session != first.session) {
                findings.report(
                        Promise.IDEMPOTENT,
                        later,
                        "came unmarked to both session " + first.session + " and session " + later.session);
            }
        }
    }

    /** The venue cancels or triggers an order once, and tells the session that sent it. */
    private void checkVenueStep(Story story, List<SeenAck> reports) {
        SeenAck first = reports.get(0);
        Outcome due = first.cancelCause == CancelCause.END_OF_AUCTION ? Outcome.CANCELLED_UNFILLED : Outcome.CANCELLED;
        if (first.repeat || (first.kind == ActionKind.CANCEL && first.outcome != due)) {
            findings.report(Promise.RIGHT, first, "has no client ID, and is no first report of a cancelled order");
        }
        for (SeenAck other : reports) {
            if (!other.sameOutcomeAs(first)) {
                findings.report(Promise.RIGHT, other, "differs from " + first);
            }
            if (story.acks.stream().anyMatch(order -> !order.repeat && order.session != other.session)) {
                findings.report(Promise.RIGHT, other, "went to session " + other.session + ", whose order it is not");
            }
        }
        story.references.add(first.stamp.sequence);
        var terms = new Terms(first.session, Side.BUY, TimeInForce.GTC, 0, 0, null);
        history.acked(new AckedAction(first, List.of(terms), true, false));
    }

    /** Finds the attempts that an ack may be for. A first ack goes to the session whose attempt was sequenced. */
    private AckedAction join(SeenAck ack, Story story) {
        var candidates = new ArrayList<Terms>(1);
        boolean sessionTried = false;
        int refused = 0;
        for (Attempt attempt : story.attempts) {
            boolean fromSession = ack.repeat || attempt.action.session == ack.session;
            sessionTried |= fromSession;
            // Only one lane's times can be compared.
            boolean cameAfter = attempt.lane == ack.lane && attempt.sentAt > ack.seenAt;
            if (fromSession && !cameAfter && ack.fits(attempt.action)) {
                Terms terms = Terms.of(attempt.action);
                refused += attempt.refused ? 1 : 0;
                if (!attempt.refused && !candidates.contains(terms)) {
                    candidates.add(terms);
                }
            }
        }
        boolean sentHere = evidence.settings.wholeHistory() || (!ack.repeat && sessionTried);
        if (sentHere && refused > 0 && candidates.isEmpty()) {
            findings.report(Promise.ANSWERED, ack, "shows that an attempt was sequenced although it was rejected");
        } else if (sentHere && candidates.isEmpty()) {
            findings.report(Promise.RIGHT, ack, "fits no attempt that was sent");
        }
        return new AckedAction(ack, candidates, sentHere, story.firstCancel < ack.stamp.sequence);
    }

    private Story story(ScopedId id) {
        return stories.computeIfAbsent(id, unused -> new Story());
    }
}
