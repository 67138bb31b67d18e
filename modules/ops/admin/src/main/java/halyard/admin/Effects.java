package halyard.admin;

import halyard.runtime.Failures;

/** Whether one command may have changed anything yet. From then on, none of its failures passes for a plain one. */
final class Effects {
    private volatile boolean possible;

    void note() {
        possible = true;
    }

    /** For a command that has learned that all it sent came to nothing. */
    void clear() {
        possible = false;
    }

    /** Only a refusal shows that a request has had no effect. Returns the answer. */
    ReplicaLink.Answer note(ReplicaLink.Answer answer) {
        if (answer.accepted() || answer.inDoubt()) {
            note();
        }
        return answer;
    }

    /** @param advice how to find out what a command that stopped has done */
    void run(Runnable command, String advice) {
        try {
            command.run();
        } catch (UnfinishedException e) {
            throw e;
        } catch (RuntimeException e) {
            throw possible
                    ? new UnfinishedException(
                            "some or all of the command may have taken effect (" + advice + "): "
                                    + Failures.describe(e),
                            e)
                    : e;
        }
    }
}
