package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.Delisted;
import halyard.orders.DirectoryChange;
import halyard.orders.FirmRequest;
import halyard.orders.HistoryCut;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import halyard.shardprotocol.Ranking;
import halyard.venue.Instrument;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** On the primary: journals all that is not an action. That is operators' settings and market controls, guards, disconnects and sweeps. */
public final class Controls {
    private static final int MAX_COMMANDS = 64;
    private static final int SETTINGS_A_TURN = 256;

    private static final long RETRY_NS = 1_000_000;

    private static final class Command {
        final ArrayDeque<Control> left;
        /** Null for a seed, and in a warm-up. */
        final @Nullable Replies replies;

        /** The {@link Rules#operatorHash} that it depends on, until the matcher has confirmed that. */
        OptionalLong rulesHash = OptionalLong.empty();

        boolean isBeingChecked;
        /** For the log, once it is sure to be journaled. */
        String line = "";

        long lastBatch;

        Command(List<? extends Control> entries, @Nullable Replies replies) {
            left = new ArrayDeque<>(entries);
            this.replies = replies;
        }

        void abandon() {
            if (replies != null) {
                replies.commandInDoubt("it stopped leading, and the change may or may not stand");
            }
        }

        void answer(@Nullable String objection) {
            if (replies != null) {
                replies.commandResult(objection);
            }
        }
    }

    private final Loop loop;
    private final int shard;
    private final int shardCount;
    private final MatcherView matcher;
    private final Sequencer sequencer;
    private final Admission admission;
    private final Guards guards;
    private final FinalAnswers answers;
    private final Leases leases;
    private final GuardRequests guardRequests;
    private final Ranker ranker;
    private final FirmRequests firmRequests;
    private final CarriedTrips trips;

    private final ArrayDeque<Command> commands = new ArrayDeque<>();
    /** The epoch that the commands belong to, or 0. */
    private int epoch;

    /** Once the matcher is here, its rules are those of the whole journal. */
    private long rulesEnd;

    private boolean isCheckingSeed;

    public Controls(
            Loop loop, int shard, int shardCount, MatcherView matcher, Sequencer sequencer, Admission admission) {
        this.loop = loop;
        this.shard = shard;
        this.shardCount = shardCount;
        this.matcher = matcher;
        this.sequencer = sequencer;
        this.admission = admission;
        guards = sequencer.guards();
        firmRequests = new FirmRequests(matcher, sequencer);
        trips = new CarriedTrips(sequencer, shardCount);
        answers = new FinalAnswers(sequencer, matcher);
        leases = new Leases(sequencer, answers, this::isOpen);
        guardRequests = new GuardRequests(sequencer, answers, this::isOpen);
        ranker = new Ranker(sequencer, answers);
    }

    /** Answers once the settings are final. Throws {@link IllegalArgumentException} for one that can't be this shard's. */
    void onCommand(String operator, List<? extends Control> settings, OptionalLong rulesHash, Replies replies) {
        settings.forEach(this::requireValid);
        if (!isOpen()) {
            replies.commandResult("it is not the primary");
        } else if (commands.size() >= MAX_COMMANDS) {
            replies.commandResult("too many commands are waiting");
        } else {
            var command = new Command(settings, replies);
            if (!settings.isEmpty()) {
                command.left.addFirst(new Control.Signature(operator, settings.size()));
                command.line = ChangeLine.of(operator, settings);
                command.rulesHash = rulesHash;
            }
            commands.add(command);
        }
    }

    /** Journals them if it leads, with no signature and no answer. */
    public void journal(List<? extends MarketControl> entries) {
        if (isOpen()) {
            commands.add(new Command(entries, null));
        }
    }

    /** At once, so that they stay ahead of the orders that follow them on a link. */
    void onTrips(int inEpoch, List<MarketControl.PullQuotes> pulls) {
        if (isOpen() && inEpoch == epoch && isBetweenCommands()) {
            trips.journal(pulls);
        }
    }

    /** An operator's signature covers the controls that follow it. */
    private boolean isBetweenCommands() {
        return commands.stream().allMatch(command -> command.lastBatch == 0 || command.left.isEmpty());
    }

    void forecast(long number, int inEpoch, FirmRequest request, Replies replies) {
        if (isOpen() && inEpoch == epoch) {
            firmRequests.forecast(number, request, replies);
        } else {
            replies.queryFailed(number);
        }
    }

    void onFirmRequest(long number, int inEpoch, FirmRequest request, Replies replies, long nowNs) {
        if (isOpen() && inEpoch == epoch) {
            firmRequests.add(number, request, replies, nowNs);
        } else {
            replies.queryFailed(number);
        }
    }

    /** Every gateway's worker offers the same until it hears of it. Even to read them all would fill this thread. */
    boolean wantsSeed() {
        return !isCheckingSeed && commands.stream().allMatch(command -> command.replies != null);
    }

    void onSeed(List<Setting> offered) {
        offered.forEach(this::requireValid);
        if (!offered.stream().allMatch(Setting.Definition.class::isInstance)) {
            throw new MalformedDataException("a seed holds only definitions");
        }
        isCheckingSeed = true;
        matcher.ask(stage -> stage.seedCheck().newsIn(offered), this::onSeedChecked);
    }

    private void onSeedChecked(List<Setting> fresh) {
        isCheckingSeed = false;
        if (!fresh.isEmpty() && isOpen()) {
            commands.add(new Command(fresh, null));
        }
    }

    /** See {@link Ranker#rank}. */
    void rank(List<Ranking> wanted, IntPredicate admitsFirm, Consumer<List<Ranking>> answer) {
        if (shard == 0 && isOpen()) {
            ranker.rank(wanted, admitsFirm, answer);
        } else {
            answer.accept(List.of());
        }
    }

    Leases leases() {
        return leases;
    }

    GuardRequests guardRequests() {
        return guardRequests;
    }

    /** Whether {@link #work} has only its deadline to wait for. */
    public boolean isIdle() {
        return commands.isEmpty() && firmRequests.isEmpty() && answers.isEmpty() && matcher.sweepEntries.isEmpty();
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {

        if (epoch != 0 && !sequencer.isReadyIn(epoch)) {
            epoch = 0;

            commands.forEach(Command::abandon);
            commands.clear();
            firmRequests.abandon();
            trips.onEpochEnded();
            answers.onEpochEnded();
        }
        if (epoch == 0 && admission.isOpen()) {
            epoch = admission.epoch();
            rulesEnd = sequencer.end();
        }
        if (!isOpen()) {
            guards.onClosed();
            return Long.MAX_VALUE;
        }
        if (nowNs >= guards.nextLookNs()) {
            disconnect(guards.look(nowNs));
        }
        long deadline = commands.isEmpty() ? Long.MAX_VALUE : serveCommands(nowNs);
        if (answers.work()) {
            deadline = nowNs + RETRY_NS;
        }
        if (!firmRequests.isEmpty()) {
            deadline = nowNs + RETRY_NS;
            if (isBetweenCommands()) {
                firmRequests.work(nowNs);
            }
        }
        journalSweeps();
        return Math.min(deadline, guards.nextLookNs());
    }

    private void journalSweeps() {
        int count = 0;
        for (; !matcher.sweepEntries.isEmpty() && sequencer.hasRoom(true); count++) {
            sequencer.append(matcher.sweepEntries.removeFirst());
        }
        if (count > 0) {
            int inEpoch = epoch;
            int journaled = count;
            matcher.tell(stage -> stage.sweeper().onJournaled(inEpoch, journaled));
        }
    }

    private boolean isOpen() {
        return admission.isOpen() && sequencer.isReadyIn(epoch);
    }

    private void disconnect(List<Integer> absent) {
        int count = 0;
        while (count < absent.size()
                && sequencer.hasRoom(true)
                && sequencer.sweepRoom().admitsDisconnect()) {
            int end = Math.min(absent.size(), count + Control.Disconnect.MAX_SESSIONS);
            sequencer.append(new Control.Disconnect(absent.subList(count, end)));
            count = end;
        }
        if (count > 0) {
            String others = count == 1 ? "" : ", and of " + (count - 1) + " more sessions";
            loop.log("cancels on disconnect the orders of firm %d's session %d%s"
                    .formatted(SessionKey.firm(absent.get(0)), SessionKey.number(absent.get(0)), others));
        }
    }

    /** In order, but none waits for the one before to be final: through West, a full queue would outlast its callers. */
    private long serveCommands(long nowNs) {
        int budget = SETTINGS_A_TURN;
        for (Command command : commands) {
            if (command.rulesHash.isPresent()) {
                check(command);
                break;
            }
            if (!command.line.isEmpty()) {
                loop.log(command.line);
                command.line = "";
            }
            while (budget-- > 0 && !command.left.isEmpty() && hasRoomFor(command.left.getFirst())) {
                command.lastBatch = sequencer.append(command.left.removeFirst(), CommandStep.MAX_ENCODED_LENGTH);
                rulesEnd = sequencer.end();
            }
            if (!command.left.isEmpty()) {
                break;
            }
        }
        while (!commands.isEmpty()
                && commands.getFirst().left.isEmpty()
                && commands.getFirst().lastBatch < matcher.offset()) {
            commands.removeFirst().answer(null);
        }
        return nowNs + RETRY_NS;
    }

    /** No later command is journaled meanwhile, so the rules stay as the matcher finds them. */
    private void check(Command command) {
        if (command.isBeingChecked || matcher.offset() < rulesEnd) {
            return;
        }
        command.isBeingChecked = true;
        matcher.ask(stage -> stage.parts().matcher().state().books.rules().operatorHash(), hash -> {
            if (command.rulesHash.equals(OptionalLong.of(hash))) {
                command.rulesHash = OptionalLong.empty();
            } else if (commands.remove(command)) {
                command.answer("other commands keep changing its rules");
            }
        });
    }

    private boolean hasRoomFor(Control entry) {
        return sequencer.hasRoom(true, CommandStep.MAX_ENCODED_LENGTH)
                && sequencer.sweepRoom().admits(entry)
                && sequencer.hasRoomForUncross();
    }

    private void requireValid(Control control) {
        if (control instanceof Control.CopiedNote || control instanceof Control.NotesCopied) {
            return;
        }
        if (control instanceof Setting setting) {
            requireValidSetting(setting);
        } else if (control instanceof CommandStep step) {
            requireValid(step.control());
        } else if (!(control instanceof MarketControl) || control instanceof MarketControl.ByPrimary) {
            throw new IllegalArgumentException("a command holds only settings and an operator's market controls");
        } else if (control instanceof MarketControl.OfInstrument named) {
            requireOwn(named.instrument());
        }
    }

    private void requireOwn(int instrument) {
        if (Sharding.shardOf(instrument, shardCount) != shard) {
            throw new IllegalArgumentException("the instrument is in another shard");
        }
    }

    private void requireValidSetting(Setting setting) {
        if (setting instanceof Setting.Guard) {
            throw new IllegalArgumentException("only a session itself asks for cancel-on-disconnect");
        }

        if (setting instanceof Delisted) {
            throw new IllegalArgumentException("only a delisting marks an instrument as delisted");
        }

        if (setting instanceof HistoryCut) {
            throw new IllegalArgumentException("only an era's start makes a cut");
        }

        if (!setting.isOfFirm() && setting.subject() != 0) {
            requireOwn(setting.subject());
        }
        if (setting instanceof Setting.Listing listing) {
            Instrument.of(listing);
        } else if (setting instanceof DirectoryChange change
                && change.edit() instanceof DirectoryChange.Listed listed) {
            Instrument.of(listed.listing());
        }
    }
}
