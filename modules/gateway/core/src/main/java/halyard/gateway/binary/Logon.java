package halyard.gateway.binary;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Tenure;
import java.util.ArrayList;
import java.util.List;

/** What a client's logon asks for. */
record Logon(
        int session,
        Tenure.Claim claim,
        long programName,
        boolean wantsEarlier,
        List<Cursor> cursors,
        boolean defersStart,
        boolean startsLate,
        boolean retriesSubscriptions,
        long listingDigest,
        String key) {
    static Logon read(RequestFrame frame) {
        MessageHeaderDecoder header = frame.header;
        var logon = new LogonDecoder().wrapAndApplyHeader(frame.bytes, 0, header);
        var cursors = new ArrayList<Cursor>();
        for (var cursor : logon.cursors()) {
            cursors.add(
                    new Cursor(cursor.shard(), cursor.position(), cursor.reportNumber(), cursor.era(), cursor.seen()));
        }
        boolean wantsEarlier =
                header.blockLength() >= LogonDecoder.defersStartEncodingOffset() && logon.startedMicros() > 0;
        boolean defersStart = header.blockLength() > LogonDecoder.defersStartEncodingOffset()
                && logon.defersStartRaw() == Bool.YES.value();
        long listingDigest = header.blockLength() < LogonDecoder.listingDigestEncodingOffset() + Long.BYTES
                ? 0
                : logon.listingDigest();
        boolean knowsRefusedStarts = header.version() >= LogonDecoder.startsLateSinceVersion();
        boolean startsLate = knowsRefusedStarts
                && header.blockLength() > LogonDecoder.startsLateEncodingOffset()
                && logon.startsLateRaw() == Bool.YES.value();
        return new Logon(
                logon.session(),
                claimOf(header, logon),
                frame.tagAt(LogonDecoder.programNameEncodingOffset()),
                wantsEarlier,
                cursors,
                defersStart,
                startsLate,
                knowsRefusedStarts,
                listingDigest,
                logon.key());
    }

    private static Tenure.Claim claimOf(MessageHeaderDecoder header, LogonDecoder logon) {
        if (header.blockLength() > LogonDecoder.sharesSessionEncodingOffset()
                && logon.sharesSessionRaw() == Bool.YES.value()) {
            return Tenure.Claim.SHARES;
        }
        if (header.blockLength() <= LogonDecoder.wantsGenerationEncodingOffset()) {
            return Tenure.Claim.LEAVES_TO_GATEWAY;
        }
        if (logon.wantsGenerationRaw() == Bool.YES.value()) {
            return Tenure.Claim.WANTS_OFFER;
        }
        return logon.lastGeneration() > 0 ? Tenure.Claim.BRINGS_OWN : Tenure.Claim.LEAVES_TO_GATEWAY;
    }
}
