package halyard.simulator;

/** A broken promise, a stall or a crash in a simulated run. */
public final class SimulationFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SimulationFailure(String message) {
        super(message);
    }
}
