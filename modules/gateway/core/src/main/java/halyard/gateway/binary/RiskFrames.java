package halyard.gateway.binary;

import halyard.clientprotocol.Layout;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.RiskChangeRequestDecoder;
import halyard.clientprotocol.sbe.RiskChangedEncoder;
import halyard.clientprotocol.sbe.RiskReplyEncoder;
import halyard.clientprotocol.sbe.RiskRequestDecoder;
import halyard.gateway.base.Deadline;
import halyard.gateway.queries.RiskRequests;
import halyard.orders.AccountRisk;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.RiskChange;
import halyard.runtime.Link;
import java.util.List;
import java.util.function.Supplier;

/** Reads and answers a firm's requests about its risk controls. */
final class RiskFrames {
    static final Layout CHANGE = new Layout(
            "RiskChangeRequest",
            RiskChangeRequestDecoder.attemptTagEncodingOffset(),
            List.of(),
            1,
            RiskChangeRequestDecoder.clientIdHeaderLength());
    static final Layout QUESTION = new Layout("RiskRequest", RiskRequestDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private static final RiskChange.Kind[] KINDS = RiskChange.Kind.values();

    private final RiskRequests core;
    private final Supplier<Link> link;

    RiskFrames(RiskRequests core, Supplier<Link> link) {
        this.core = core;
        this.link = link;
    }

    void onChange(RiskChangeRequestDecoder in, long attemptTag, Deadline deadline) {
        long request = in.request();
        String problem = in.changeRaw() >= KINDS.length
                ? "the change must be 0 to " + (KINDS.length - 1)
                : Frames.problemOfWideTag(attemptTag);
        if (problem != null) {
            core.caller.invalid(request, problem);
            return;
        }
        var change = new RiskChange(
                KINDS[in.changeRaw()],
                in.account(),
                in.instrument(),
                in.maxLong(),
                in.maxShort(),
                in.maxVolume(),
                in.maxNet(),
                in.windowMs(),
                in.freezeMs());
        var id = new ClientId();
        id.setText(in.buffer(), in.limit() + RiskChangeRequestDecoder.clientIdHeaderLength(), in.clientIdLength());
        core.change(
                request,
                id,
                attemptTag,
                change,
                deadline,
                repeat -> link.get()
                        .commit(new RiskChangedEncoder()
                                .wrapAndApplyHeader(link.get().claim(Frames.ROOM), 0, new MessageHeaderEncoder())
                                .request(request)
                                .repeat(Frames.bool(repeat))
                                .limit()));
    }

    void onQuestion(RiskRequestDecoder in, Deadline deadline) {
        long request = in.request();
        core.read(request, in.account(), in.instrument(), deadline, risk -> reply(request, risk));
    }

    private void reply(long request, AccountRisk risk) {
        MarketControl.Protect protection = risk.protection();
        RiskReplyEncoder out = new RiskReplyEncoder()
                .wrapAndApplyHeader(link.get().claim(Frames.ROOM), 0, new MessageHeaderEncoder())
                .request(request)
                .position(risk.position())
                .longUse(risk.longUse())
                .shortUse(risk.shortUse())
                .maxLong(risk.byFirm().limit().maxLong())
                .maxShort(risk.byFirm().limit().maxShort())
                .blocked(Frames.bool(risk.byFirm().isBlocked()))
                .operatorMaxLong(risk.byOperator().limit().maxLong())
                .operatorMaxShort(risk.byOperator().limit().maxShort())
                .blockedByOperator(Frames.bool(risk.byOperator().isBlocked()))
                .hasProtection(Frames.bool(protection != null))
                .frozen(Frames.bool(risk.isFrozen()));
        if (protection == null) {
            out.maxVolume(0).maxNet(0).windowMs(0).freezeMs(0);
        } else {
            out.maxVolume(protection.maxVolume())
                    .maxNet(protection.maxNet())
                    .windowMs((int) (protection.windowMicros() / 1000))
                    .freezeMs((int) (protection.freezeMicros() / 1000));
        }
        link.get().commit(out.limit());
    }
}
