package halyard.orders;

import java.util.List;
import java.util.UUID;

/** Only an event, the last of a {@link FirmRequest} that took effect. The ID index has it, so a copy is known however late it comes. */
public record RiskReceipt(ClientId digest) implements Control {
    /** No action has this instrument, nor does a mass cancel's stand-in. One account takes all digests, so they widen no other's ranges. */
    private static final int SCOPE = Integer.MAX_VALUE;

    /** It covers the whole request, since an ID that a script uses twice must not drop a block. */
    public static RiskReceipt of(FirmRequest request) {
        byte[] bytes = EncodedLists.encode(List.of(request.untagged()), FirmRequest::write);
        return new RiskReceipt(ClientId.of(UUID.nameUUIDFromBytes(bytes).toString()));
    }

    /** Makes the action stand in for it in the index of IDs. */
    public Action toStandIn(Action action) {
        action.kind = ActionKind.CANCEL;
        action.session = 0;
        action.account = SCOPE;
        action.instrument = SCOPE;
        action.clientId.set(digest);
        action.refId.set(digest);
        action.clearTerms();
        return action;
    }
}
