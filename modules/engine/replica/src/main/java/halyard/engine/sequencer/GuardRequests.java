package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.engine.Replies;
import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.GuardDecision;
import halyard.orders.Setting;
import halyard.shardprotocol.EraPosition;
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
        boolean isCurrent = hasSeenLastDecision(request, core)
                && (isOfHolder || !guards.isOtherPeriodInUse(session, request.graceMs()));
        if (!request.isRepeat() || changesGuard(request, isCurrent)) {
            sequencer.append(new GuardDecision(
                    session,
                    request.graceMs(),
                    request.generation(),
                    keptOf(request.asked()),
                    isCurrent,
                    core,
                    request.isPresent()));
        }
        answers.add(() -> replies.guardAnswer(request, guards.tiedGraceOf(session)), putOff);
    }

    /** An order may have put the period back already, but only a request confirms it. */
    private boolean changesGuard(GuardRequest repeat, boolean isCurrent) {
        Setting.Guard guard = guards.of(repeat.session());
        return guard.tiedGraceMs() == repeat.graceMs()
                ? repeat.isPresent() && guard.scope().confirmedAt() == 0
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

    /** A core orders its own requests. One without a generation has no other way to show that it came after the holder. */
    private boolean hasSeenLastDecision(GuardRequest request, long core) {
        int session = request.session();
        long decided = holders.guardMarkOf(session);
        if (decided != 0
                && core != GuardDecision.NO_CORE
                && guards.of(session).scope().core() == core) {
            return true;
        }
        long holderCame = request.generation() == Generation.NONE ? holders.generationPositionOf(session) : 0;
        return keptOf(request.heard()) >= Math.max(decided, holderCame);
    }

    private long keptOf(EraPosition seen) {
        return census.cuts().keptOf(seen.era(), seen.position());
    }
}
