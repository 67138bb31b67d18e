package halyard.fix;

import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.orders.Action;
import halyard.orders.Generation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sends one order of the first firm at each tick, until it is acked or its session ends. */
final class OrderSender extends QuietClient {
    private final Action order = new Action();
    private final CompletableFuture<String> fate;
    private final BooleanSupplier mayAct;
    private final Session session;
    private long offer = Generation.NONE;

    /** Its gateway has only just started, so that takes a while. */
    final CompletableFuture<Boolean> hasItsOffer = new CompletableFuture<>();

    OrderSender(
            GatewayCore core, int number, boolean isRanked, BooleanSupplier mayAct, CompletableFuture<String> fate) {
        this.fate = fate;

        this.mayAct = mayAct;
        order.account = 1;
        order.instrument = 1;
        order.clientId.setText("other-" + System.nanoTime());
        order.price = 1;
        order.quantity = 1;
        session = core.open(Objects.requireNonNull(core.authenticate(TestVenue.ACME_KEY)), number, List.of(), this);
        if (isRanked) {
            session.tenure.begin(Tenure.Claim.WANTS_OFFER);
            session.tenure.onAnswer();
        } else {
            hasItsOffer.complete(false);
        }
    }

    @Override
    public void onOffer(long generation) {
        offer = generation;
        hasItsOffer.complete(true);
    }

    @Override
    public void onTick() {
        if (mayAct.getAsBoolean()) {
            if (offer != session.tenure.generation()) {
                session.tenure.take(offer);
            }
            session.submit(1, order, false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        }
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        if (event.action.clientId.toString().equals(order.clientId.toString())) {
            fate.complete("acked");
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        fate.complete(reason);
        hasItsOffer.complete(false);
    }
}
