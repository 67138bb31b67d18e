package halyard.simulator;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Notice;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.StatusChange;
import halyard.orders.TimeInForce;
import halyard.referencebook.Input;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.RestingOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays each shard's history on the reference book, for what a record of clients can't show: operators' settings. */
final class ControlAudit {
    private record Sweep(
            CancelCause cause,
            int epoch,
            Predicate<RestingOrder.Owner> owners,
            int instrument,
            Map<Integer, Long> sequences,
            Set<GuardAudit.OrderRef> spared) {
        boolean covers(int on, RestingOrder.Owner owner, long orderId) {
            return reaches(on, owner, orderId) && !spared.contains(new GuardAudit.OrderRef(on, orderId));
        }

        boolean reaches(int on, RestingOrder.Owner owner, long orderId) {
            return (instrument == 0 || instrument == on)
                    && owners.test(owner)
                    && orderId <= sequences.getOrDefault(on, 0L);
        }
    }

    private record Accepted(int shard, Setting setting) {}

    private record DayOrder(int account, ClientId name) {}

    private record Answered(MassCancel request, MassCancelResult.Shard part) {}

    private static final Set<TimeInForce> DAY_TERMS = Set.of(TimeInForce.DAY, TimeInForce.DAY_POST);

    private final SimulatedVenue venue;
    private final List<Accepted> accepted = new ArrayList<>();
    private final Set<Answered> answered = new HashSet<>();

    ControlAudit(SimulatedVenue venue) {
        this.venue = venue;
    }

    /** The history must hold the setting as often as an operator was told so. */
    void expect(int shard, Setting setting) {
        accepted.add(new Accepted(shard, setting));
    }

    void expect(MassCancel request, MassCancelResult result) {
        result.shards().forEach(part -> answered.add(new Answered(request, part)));
    }

    /** Whether no sweep is under way, and no session is guarded. */
    boolean isQuiet() {
        return IntStream.range(0, venue.venue.shardCount())
                .mapToObj(this::replay)
                .allMatch(replay -> replay.sweeps.isEmpty() && replay.guards.isEmpty());
    }

    /** {@code hasLeft} picks the sessions that can have no open order any more. */
    void verify(IntPredicate hasLeft) {
        for (int shard = 0; shard < venue.venue.shardCount(); shard++) {
            Replay replay = replay(shard);
            venue.tally.addAll(replay.tally);
            replay.accepted.forEach(accepted::remove);
            answered.removeAll(replay.answered);
            long readThrough = venue.hasMarket ? replay.position : Long.MAX_VALUE;
            for (SimulatedClient client : venue.clients) {
                client.statusAudits()
                        .forEach(audit -> audit.verify(replay.shard, replay.statusChanges, readThrough, venue.tally));
            }
            replay.requireGone(new Sweep(
                    CancelCause.DISCONNECT, 0, owner -> hasLeft.test(owner.session()), 0, replay.sequences, Set.of()));
        }
        require(accepted.isEmpty(), "settings were accepted and are not in the history: " + accepted);
        require(answered.isEmpty(), "mass cancels were answered otherwise than they ended: " + answered);
    }

    /** Shows each event with the reference books as it leaves them. */
    static void replay(SimulatedVenue venue, int shard, BiConsumer<EventReader, ReferenceBooks> listener) {
        var replay = new Replay(shard);
        HistoryReader.read(venue, shard, event -> {
            replay.onEvent(event);
            listener.accept(event, replay.books);
        });
    }

    private Replay replay(int shard) {
        var replay = new Replay(shard);
        HistoryReader.read(venue, shard, replay::onEvent);
        return replay;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new SimulationFailure(otherwise);
        }
    }

    private static final class Replay {
        final Tally tally = new Tally();
        final List<Accepted> accepted = new ArrayList<>();
        final Set<Answered> answered = new HashSet<>();
        final Map<Long, Sweep> sweeps = new TreeMap<>();
        final GuardAudit guards = new GuardAudit(RandomControls::isGuarded);
        final Map<Integer, Long> sequences = new TreeMap<>();

        final List<StatusChange> statusChanges = new ArrayList<>();
        final int shard;

        private final Set<DayOrder> dayOrders = new HashSet<>();
        private final StepAudit steps = new StepAudit(tally);
        private final ReferenceBooks books = steps.books;
        private final Set<Integer> blockedAccounts = new HashSet<>();
        private @Nullable StatusChange latestChange;
        private final Set<Integer> blocked = new HashSet<>();
        private final Set<MassCancel> started = new HashSet<>();
        long position;
        private long uncounted;
        private int daysEnded;

        Replay(int shard) {
            this.shard = shard;
        }

        void onEvent(EventReader event) {
            boolean isSwept = steps.onEvent(event);
            guards.onEvent(event, () -> isInADisconnect(event.action, event.result.orderId));
            if (event.kind == EventKind.ACTION) {
                onAction(event, isSwept);
            } else if (event.kind == EventKind.CONTROL) {
                onControl(event, Objects.requireNonNull(event.control));
                latestChange =
                        StatusChange.after(latestChange, event.control, event.position, event.epoch, event.timeMicros);
            }
            position = event.endsGroup ? event.position : position;
            if (event.endsGroup && latestChange != null && latestChange.position() == event.position) {
                statusChanges.add(latestChange);
            }
        }

        void requireGone(Sweep sweep) {
            for (int instrument : sequences.keySet()) {
                books.market(instrument)
                        .openOrders()
                        .forEach(order -> require(
                                !sweep.covers(instrument, order.owner(), order.id()),
                                order + " outlived " + sweep.cause));
            }
        }

        private boolean isInADisconnect(Action amendment, long orderId) {
            var owner = new RestingOrder.Owner(amendment.account, amendment.session, amendment.refId);
            return sweeps.values().stream()
                    .anyMatch(sweep -> sweep.cause == CancelCause.DISCONNECT
                            && sweep.reaches(amendment.instrument, owner, orderId));
        }

        private void onAction(EventReader event, boolean isSwept) {
            Action action = event.action;
            sequences.put(action.instrument, event.result.sequence);
            if (action.kind == ActionKind.NEW && DAY_TERMS.contains(action.timeInForce)) {
                dayOrders.add(new DayOrder(action.account, action.clientId.copy()));
            }
            if (isSwept) {
                var owner = new RestingOrder.Owner(action.account, action.session, action.refId);
                require(
                        sweeps.values().stream()
                                .anyMatch(sweep -> sweep.cause == event.cancelCause
                                        && sweep.covers(action.instrument, owner, event.result.orderId)),
                        action + " belongs to no sweep");
            }
            uncounted += isSwept || event.cancelCause == CancelCause.MASS_CANCEL ? 1 : 0;
        }

        private void onControl(EventReader event, Control control) {
            if (control instanceof Control.StartMassCancel start) {
                MassCancel request = start.request().marked(0);
                require(started.add(request), request + " was sequenced twice");
                start(event, CancelCause.MASS_CANCEL, request.instrument(), owner -> switch (request.scope()) {
                    case ACCOUNT -> owner.account() == request.target();
                    case SESSION -> SessionKey.number(owner.session()) == request.target();
                    case FIRM -> true;
                    case QUOTES -> false; // Its start has all its cancels, which the rules foretell.
                });
            } else if (control instanceof Control.Disconnect gone) {
                List<Integer> swept =
                        gone.sessions().stream().filter(guards::has).toList();
                if (!swept.isEmpty()) {
                    Predicate<RestingOrder.Owner> owners = owner -> swept.contains(owner.session());
                    books.startDisconnect(event.position, owners);
                    sweeps.put(
                            event.position,
                            new Sweep(
                                    CancelCause.DISCONNECT,
                                    event.epoch,
                                    owners,
                                    0,
                                    Map.copyOf(sequences),
                                    guards.runOut(swept)));
                }
            } else if (control instanceof MarketControl.BlockAccount block) {
                if (!block.blocked()) {
                    blockedAccounts.remove(block.account());
                } else if (blockedAccounts.add(block.account())) {
                    start(event, CancelCause.BLOCK, 0, owner -> owner.account() == block.account());
                }
            } else if (control instanceof Notice.Delisting delisting) {
                start(event, CancelCause.DELISTING, delisting.instrument(), owner -> true);
            } else if (control instanceof Control.Swept swept) {
                onSwept(event, swept);
            } else if (control instanceof Setting setting) {
                onSetting(event, setting);
            }
        }

        private void onSetting(EventReader event, Setting setting) {

            accepted.add(new Accepted(shard, setting));

            if (setting instanceof Setting.DayEnd end
                    && end.day() == daysEnded + 1
                    && sweeps.values().stream().noneMatch(sweep -> sweep.cause == CancelCause.END_OF_DAY)) {
                daysEnded++;
                books.apply(event.timeMicros, new Input.EndOfDay());
                start(
                        event,
                        CancelCause.END_OF_DAY,
                        0,
                        owner -> dayOrders.contains(new DayOrder(owner.account(), owner.name())));
            }
            if (setting instanceof Setting.Block block) {
                if (!block.blocked()) {
                    blocked.remove(block.firm());
                } else if (blocked.add(block.firm())) {
                    start(event, CancelCause.BLOCK, 0, owner -> true);
                }
            }
        }

        private void start(EventReader event, CancelCause cause, int instrument, Predicate<RestingOrder.Owner> owners) {
            sweeps.put(
                    event.position, new Sweep(cause, event.epoch, owners, instrument, Map.copyOf(sequences), Set.of()));
            if (cause == CancelCause.MASS_CANCEL) {
                books.startSweep(instrument, owners);
            }
        }

        private void onSwept(EventReader event, Control.Swept swept) {
            Sweep sweep = Objects.requireNonNull(sweeps.remove(swept.sweep()), "a sweep ended that never began");
            requireGone(sweep);
            books.endDisconnect(swept.sweep());
            uncounted -= swept.cancelled();
            require(uncounted == 0 || (uncounted > 0 && !sweeps.isEmpty()), swept + " has a wrong count");
            answered.add(new Answered(
                    swept.request().marked(0),
                    new MassCancelResult.Shard(shard, swept.sweep(), event.position, event.epoch, swept.cancelled())));
            tally.add(Milestone.INHERITED_SWEEP, sweep.epoch == event.epoch ? 0 : 1);
            tally.add(
                    switch (swept.cause()) {
                        case DISCONNECT -> Milestone.DISCONNECT_CANCELLED;
                        case BLOCK -> Milestone.BLOCK_CANCELLED;
                        case END_OF_DAY -> Milestone.DAY_ORDER_CANCELLED;
                        default -> Milestone.MASS_CANCELLED;
                    },
                    swept.cancelled());
        }
    }
}
