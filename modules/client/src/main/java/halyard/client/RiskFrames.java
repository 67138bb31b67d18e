package halyard.client;

import halyard.clientprotocol.sbe.RiskChangeCode;
import halyard.clientprotocol.sbe.RiskChangeRequestEncoder;
import halyard.clientprotocol.sbe.RiskReplyDecoder;
import halyard.clientprotocol.sbe.RiskRequestEncoder;
import halyard.orders.AccountRisk;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl;
import halyard.orders.RiskChange;

/** Writes requests about the firm's risk controls, and reads the answer to a question. */
final class RiskFrames {
    private RiskFrames() {}

    static void sendChange(Connection to, long request, String clientId, long attemptTag, RiskChange change) {
        to.commit(new RiskChangeRequestEncoder()
                .wrapAndApplyHeader(to.claim(0), 0, to.header)
                .request(request)
                .maxLong(change.maxLong())
                .maxShort(change.maxShort())
                .maxVolume(change.maxVolume())
                .maxNet(change.maxNet())
                .windowMs(change.windowMs())
                .freezeMs(change.freezeMs())
                .account(change.account())
                .instrument(change.instrument())
                .change(RiskChangeCode.get((short) change.kind().ordinal()))
                .attemptTag(attemptTag)
                .clientId(clientId)
                .limit());
    }

    static void sendQuestion(Connection to, long request, int account, int instrument) {
        to.commit(new RiskRequestEncoder()
                .wrapAndApplyHeader(to.claim(0), 0, to.header)
                .request(request)
                .account(account)
                .instrument(instrument)
                .limit());
    }

    static AccountRisk read(RiskReplyDecoder in, int account, int instrument) {
        try {
            return new AccountRisk(
                    in.position(),
                    in.longUse(),
                    in.shortUse(),
                    new AccountRisk.Restriction(
                            new MarketControl.RiskLimit(in.maxLong(), in.maxShort()), in.blockedRaw() != 0),
                    new AccountRisk.Restriction(
                            new MarketControl.RiskLimit(in.operatorMaxLong(), in.operatorMaxShort()),
                            in.blockedByOperatorRaw() != 0),
                    in.hasProtectionRaw() == 0
                            ? null
                            : new MarketControl.Protect(
                                    instrument,
                                    account,
                                    in.windowMs() * 1000L,
                                    in.maxVolume(),
                                    in.maxNet(),
                                    in.freezeMs() * 1000L),
                    in.frozenRaw() != 0);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }
}
