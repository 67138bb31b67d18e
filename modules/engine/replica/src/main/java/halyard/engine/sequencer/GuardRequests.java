package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.engine.Replies;
import halyard.orders.EraPosition;
import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.GuardDecision;
import halyard.orders.GuardScope;
import halyard.orders.Setting;
import halyard.shardprotocol.GuardRequest;
import java.util.function.BooleanSupplier;

/** On the primary: judges requests for cancel-on-disconnect by what they have seen, and never by when they arrive. */
final class GuardRequests {
    private final Sequencer sequencer;
    private final FinalAnswers answers;
    private final BooleanSupplier isOpen;
    private final Guards guards;
    private final Holders holders;
    private final Census census;

    GuardRequests(Sequencer sequencer, FinalAnswers answers, BooleanSupplier isOpen) {
        this.sequencer = sequencer;
        this.answers = answers;
        this.isOpen = isOpen;
        guards = sequencer.guards();
        holders = sequencer.holders();
        census = sequencer.census();
    }

    void decide(GuardRequest request, long core, boolean hasAccess, Replies replies) {
        int session = request.session();
        Runnable putOff = () -> replies.guardAnswer(request, GuardRequest.NOT_JUDGED);
        if (!hasAccess || !canJudge(request)) {
            putOff.run();
            return;
        }
        if (holders.standingOf(session, request.generation()) == Holders.Standing.PASSED) {
            replies.laterGeneration(session, holders.generationOf(session));
            return;
        }
        sequencer.appendSuccession(session, request.generation());
        boolean isOfHolder = request.generation() != Generation.NONE;
        boolean isOfLevel8 = request.reason() == GuardRequest.Reason.RAISED;
        boolean isCurrent = !isOfLevel8
                && hasSeenLastDecision(request, core)
                && (isOfHolder || !guards.isOtherPeriodInUse(session, request.graceMs()));
        if (request.reason() == GuardRequest.Reason.ASKED || changesGuard(request, isCurrent)) {
            sequencer.append(
                    new GuardDecision(
                            session,
                            request.graceMs(),
                            request.generation(),
                            keptOf(request.asked()),
                            isCurrent,
                            core,
                            request.isPresent(),
                            isOfLevel8,
                            request.origin()),
                    GuardDecision.MAX_ENCODED_LENGTH);
        }
        answers.add(() -> replies.guardAnswer(request, guards.tiedGraceOf(session)), putOff);
    }

    /** An order or level 8 may have put the period in force already, but only a request confirms it. */
    private boolean changesGuard(GuardRequest repeat, boolean isCurrent) {
        Setting.Guard guard = guards.of(repeat.session());
        long confirmedAt = guard.scope().confirmedAt();
        return guard.tiedGraceMs() == repeat.graceMs()
                ? repeat.isPresent() && (confirmedAt == 0 || confirmedAt < keptOf(repeat.asked()))
                : isCurrent;
    }

    /** The matcher makes an era's cut. */
    private boolean canJudge(GuardRequest request) {
        return isOpen.getAsBoolean()
                && sequencer.featureLevel() >= FeatureLevel.SEEN_GUARDS
                && sequencer.hasRoomForGuard()
                && census.era() == sequencer.era()
                && request.asked().orLater(request.heard()).era() <= sequencer.era();
    }

    /**
     * A core orders its own requests, and so does a holder's count. A request without a generation must also have heard of the
     * holder, since nothing else shows that it came after.
     */
    private boolean hasSeenLastDecision(GuardRequest request, long core) {
        int session = request.session();
        GuardScope last = guards.of(session).scope();
        long holdersMark = holders.guardMarkOf(session);
        long decided = Math.max(holdersMark, holders.lastingMarkOf(session));
        boolean followsOwn = (core != GuardDecision.NO_CORE && last.core() == core)
                || (holdersMark == decided
                        && last.count() != 0
                        && last.count() < request.origin().count());
        long seen = Math.max(keptOf(request.heard()), followsOwn ? decided : 0);
        long holderCame = request.generation() == Generation.NONE ? holders.generationPositionOf(session) : 0;
        return seen >= Math.max(decided, holderCame);
    }

    private long keptOf(EraPosition seen) {
        return census.cuts().keptOf(seen.era(), seen.position());
    }
}
