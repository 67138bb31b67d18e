package halyard.simulator.text;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.HeardStream.Start;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** An application on a FIX engine. It drops an ExecID that it has had, and now and then forgets all and asks for ReplayAll. */
final class FixClient extends TextClient {
    /** From one start of the application to the next. */
    private record Life(List<HeardStream> shards, List<FixMessage> reports) {}

    final String senderId;
    final boolean isDropCopy;

    private final boolean saysNextExpected;
    private final List<Life> lives = new ArrayList<>();
    private final Set<String> everHeard = new HashSet<>();
    private FixStore store = new FixStore();
    private Life life;
    private int session;
    private boolean followsNumberedReport;
    private String lastExecId = "";
    /** It asks until a Logon is answered. */
    private boolean wantsReplay;

    FixClient(TextVenue venue, String senderId, boolean isDropCopy) {
        super(venue, "fix-" + senderId);
        this.senderId = senderId;
        this.isDropCopy = isDropCopy;
        saysNextExpected = venue.oneIn(2);
        life = beginLife(isDropCopy ? Start.NOW : Start.NEW_SESSION);
    }

    @Override
    Connection dial(boolean mayStartAfresh) {
        boolean resets = mayStartAfresh && venue.oneIn(8);
        wantsReplay |= mayStartAfresh && venue.oneIn(8);
        store = resets ? new FixStore() : store;
        FixMessage logon = FixMessage.of(MsgType.LOGON)
                .put(Tag.ENCRYPT_METHOD, 0)
                .put(Tag.HEART_BT_INT, 30)
                .put(Tag.PASSWORD, venue.key)
                .putFlag(Tag.RESET_SEQ_NUM_FLAG, resets)
                .putFlag(Tag.REPLAY_ALL, wantsReplay);
        if (saysNextExpected) {
            logon.put(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, store.nextIn);
        }
        return new FixConnection(this, store, logon);
    }

    @Override
    public void replayElsewhere() {
        wantsReplay = true;
        moveToAnotherGateway();
    }

    /** Returns the session's number. */
    int onLogon(FixMessage answer) {
        if (wantsReplay) {
            wantsReplay = false;
            life = beginLife(Start.FIRST_REPORT);
        }
        life.shards.forEach(HeardStream::onStarted);
        int given = isDropCopy
                ? TrueHistory.ALL_SESSIONS
                : Integer.parseInt(answer.has(Tag.ORDER_SESSION) ? answer.text(Tag.ORDER_SESSION) : senderId);
        venue.findings.require(
                session == 0 || session == given,
                Promise.TRUE_REPORTS,
                () -> name + " was session " + session + ": " + answer);
        session = given;
        return session;
    }

    /** Hears what tells of something sequenced. A repeat has no number, and is no part of the stream. */
    void onReport(FixMessage report) {
        String execId = FixReportAudit.nameOf(report);
        int shard = venue.shardOf(FixReportAudit.instrumentOf(report));
        venue.onHeard(shard, report.number(Tag.POSITION));
        boolean isNew = everHeard.add(report.has(Tag.EXEC_ID) ? report.text(Tag.EXEC_ID) : execId);
        venue.findings.require(
                isNew || report.flag(Tag.POSS_RESEND),
                Promise.REPORTS_IN_ORDER,
                () -> name + " had this again without PossResend: " + report);
        venue.tally.add(Milestone.FIX_REPORT_AGAIN, isNew ? 0 : 1);
        life.reports.add(report);
        // A report without a number is the stream's, and no repeat, if it lies beside one of its action that has one.
        if (report.has(Tag.REPORT_NUMBER) && execId.contains("-T") && lastExecId.equals(execId.replace("-T", "-D"))) {
            life.shards.get(shard).add(lastExecId);
        }
        lastExecId = execId;
        followsNumberedReport =
                report.has(Tag.REPORT_NUMBER) || (followsNumberedReport && execId.matches(".*-(C|D\\d+)"));
        if (followsNumberedReport) {
            life.shards.get(shard).add(execId);
        }
    }

    @Override
    public boolean hasCaughtUp(TrueHistory history) {
        return !wantsReplay
                && IntStream.range(0, venue.shardCount)
                        .allMatch(shard -> life.shards.get(shard).hasTheLastOf(history.fixReportsOf(session, shard)));
    }

    @Override
    public void audit(TrueHistory history) {
        var contents = new FixReportAudit(venue, history, name, session);
        for (int i = 0; i < lives.size(); i++) {
            Life each = lives.get(i);
            each.reports.forEach(contents::check);
            for (int shard = 0; shard < venue.shardCount; shard++) {
                each.shards.get(shard).audit(history.fixReportsOf(session, shard), i == lives.size() - 1);
            }
            requireNoRepeatToPass(each, history);
        }
    }

    /** Since the application drops what it has had, a repeat that passed the stream would put an instrument out of order. */
    private void requireNoRepeatToPass(Life each, TrueHistory history) {
        Set<String> unheard = new HashSet<>();
        for (int shard = 0; shard < venue.shardCount; shard++) {
            history.fixReportsOf(session, shard).forEach(report -> unheard.add(report.name()));
        }
        Map<Integer, FixMessage> latestByInstrument = new HashMap<>();
        for (FixMessage report : each.reports) {
            if (unheard.remove(FixReportAudit.nameOf(report))) {
                FixMessage before = latestByInstrument.put(FixReportAudit.instrumentOf(report), report);
                venue.findings.require(
                        before == null || before.number(Tag.SEQUENCE) <= report.number(Tag.SEQUENCE),
                        Promise.NOTHING_PASSES_A_REPLAY,
                        () -> name + " first had " + FixReportAudit.nameOf(report) + " after " + before);
            }
        }
    }

    private Life beginLife(Start start) {
        lives.add(new Life(HeardStream.ofEachShard(venue, name, start), new ArrayList<>()));
        return lives.get(lives.size() - 1);
    }
}
