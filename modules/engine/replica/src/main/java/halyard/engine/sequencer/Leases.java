package halyard.engine.sequencer;

import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Takes the gateways' word on which connections have come and gone, and tells each whether it is guarded. */
final class Leases {
    /** Longer than any grace period. */
    private static final long OLDEST_NEWS_NS = 4_000_000_000_000L;

    private final Sequencer sequencer;
    private final FinalAnswers answers;
    private final BooleanSupplier isOpen;
    private final Members members;
    private final Guards guards;
    private final Holders holders;

    Leases(Sequencer sequencer, FinalAnswers answers, BooleanSupplier isOpen) {
        this.sequencer = sequencer;
        this.answers = answers;
        this.isOpen = isOpen;
        members = sequencer.members();
        guards = sequencer.guards();
        holders = sequencer.holders();
    }

    /** {@code sendersNs} is the message's {@code asOfNs}. */
    void renew(Lease lease, List<PresenceEntry> changes, IntPredicate knowsAccessOf, long sendersNs, long nowNs) {
        lease.vouchedNs = Math.max(lease.vouchedNs, noLaterThan(lease, sendersNs, nowNs));
        for (PresenceEntry change : changes) {
            if (change.kind() == PresenceEntry.Kind.LEFT) {
                guards.wasPresentUntil(change.session(), noLaterThan(lease, change.leftNs(), nowNs));
            } else {
                take(lease, change, knowsAccessOf.test(SessionKey.firm(change.session())));
            }
        }
        guards.renew(lease, nowNs);
    }

    /** For a link that has ended, and before a core names all its connections anew. */
    void end(Lease lease, long nowNs) {
        long leftNs = Math.min(nowNs, lease.vouchedNs + Guards.RENEWAL_NS);
        for (Lease.Member member : List.copyOf(lease.members.values())) {
            if (member.isPresent()) {
                guards.wasPresentUntil(member.session, leftNs);
            }
            guards.setResponsive(member, false);
            members.remove(member);
        }
        guards.end(lease);
    }

    /** A time of the gateway's was this or earlier here, since no message takes less than no time. */
    private static long noLaterThan(Lease lease, long sendersNs, long nowNs) {
        return Math.max(nowNs - OLDEST_NEWS_NS, Math.min(nowNs, lease.clock.mostAt(sendersNs)));
    }

    private void take(Lease lease, PresenceEntry change, boolean hasAccess) {
        Lease.Member member = members.findOrAdd(lease, change.connection(), change.session());
        member.generation = change.generation();
        member.graceMs = change.graceMs();
        guards.setResponsive(member, change.kind() == PresenceEntry.Kind.PRESENT);
        PresenceEntry.Request request = change.request();
        if (!isOpen.getAsBoolean()) {
            refuse(member, 0); // It can't tell who holds the session, so the connection must be named again.
        } else if (holders.standingOf(member.session, member.generation) == Holders.Standing.PASSED) {
            lease.replies.laterGeneration(member.session, holders.generationOf(member.session));
        } else if (sequencer.featureLevel() < FeatureLevel.SEEN_GUARDS) {
            if (request != null) {
                decideAtLevel8(member, request, hasAccess);
            }
        } else if (request != null) {
            refuse(member, 0); // Its gateway is about to hear of the level.
        } else if (member.graceMs != 0 && change.kind() != PresenceEntry.Kind.CLOSED) {
            confirm(member, PresenceEntry.FOR_GOOD);
        }
        if (change.kind() == PresenceEntry.Kind.CLOSED) {
            members.remove(member);
        }
    }

    /** A late copy of a request must not bring back a guard that has run out, so it has to name that disconnect. */
    private void decideAtLevel8(Lease.Member member, PresenceEntry.Request request, boolean hasAccess) {
        int session = member.session;
        int graceMs = member.graceMs;
        boolean isSharer = member.generation == Generation.NONE;
        if (isSharer && !member.isResponsive && request.holder() != holders.generationOf(session)) {
            refuse(member, PresenceEntry.FOR_GOOD); // It has left, and nothing shows that it asked after this holder.
            return;
        }
        boolean isOfHolder = request.holder() == holders.generationOf(session);
        long disconnect = (isSharer && member.isResponsive) || !isOfHolder ? 0 : holders.guardMarkOf(session);
        boolean yields = isSharer && guards.isOtherPeriodInUse(session, graceMs);
        if (request.disconnect() < disconnect || !hasAccess || yields || !sequencer.hasRoomForGuard()) {
            refuse(member, disconnect);
            return;
        }
        sequencer.appendSuccession(session, member.generation);
        if (guards.tiedGraceOf(session) != graceMs) {
            sequencer.append(new Setting.Guard(session, graceMs));
        }
        confirm(member, 0);
    }

    private void confirm(Lease.Member member, long ifUnguarded) {
        int graceMs = member.graceMs;
        answers.add(
                () -> {
                    if (guards.tiedGraceOf(member.session) == graceMs) {
                        member.lease.replies.guarded(member.connection, graceMs);
                    } else {
                        refuse(member, ifUnguarded);
                    }
                },
                () -> refuse(member, 0));
    }

    private static void refuse(Lease.Member member, long disconnect) {
        member.lease.replies.unguarded(member.connection, disconnect);
    }
}
