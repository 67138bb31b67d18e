package halyard.client;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.orders.MalformedDataException;
import halyard.orders.StepKind;

/** Gathers one answer at a time: an ack with its fills, and after a quote's bid its offer. */
final class AnswerAssembler {
    final Ack first = new Ack();
    private Ack latest = first;

    /** Reads the next ack. Reports may be resumed between a quote's sides, and the offer is then by itself. */
    Ack read(AckDecoder in) {
        if (!latest.isWhole()) {
            throw new MalformedDataException("an ack came before the last one's fills");
        }
        latest = latest.step == StepKind.BID && in.kindRaw() == KindCode.OFFER.value() ? first.offer() : first;
        latest.read(in);
        return latest;
    }

    /** Returns whether the fill belongs to the answer. */
    boolean take(FillReport fill) {
        boolean belongs = latest.awaits(fill);
        if (belongs) {
            latest.add(fill);
        }
        return belongs;
    }

    /** Whether the last ack began the answer. */
    boolean isAtFirst() {
        return latest.equals(first);
    }

    boolean isWhole() {
        return latest.isWhole() && latest.step != StepKind.BID;
    }

    void clear() {
        latest = first;
        first.clear();
    }
}
