package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.KeeperNonce;
import halyard.shardprotocol.sbe.AskKeeperEncoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.KeeperHelloDecoder;
import halyard.shardprotocol.sbe.KeeperRulingDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Ruling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The links from the keepers in this replica's site. A <i>keeper</i> is a gateway that rules on each pledge for whoever asks
 * first: broken, which frees the giver, or sealed, which lets a later life recover by it. It is known by its {@link
 * KeeperNonce}, and never by its name, which a process on another machine may have too.
 */
final class KeeperLinks {
    private static final int MAX_KEEPERS = 256;
    private static final int QUESTION_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + AskKeeperEncoder.BLOCK_LENGTH;
    private static final int SHORTEST_RULING = KeeperRulingDecoder.knowsLaterTenantEncodingOffset();

    static final long NONE = 0;

    private final long venueId;
    private final int shard;
    private final Loop loop;
    private final Timeouts timeouts;
    private final List<Line> lines = new ArrayList<>();
    /** The gateways that have answered a recall since this replica last gave a pledge. */
    private final Set<String> recalled = new HashSet<>();

    private final AskKeeperEncoder question = new AskKeeperEncoder();
    private final KeeperRulingDecoder answer = new KeeperRulingDecoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final MessageHeaderDecoder kind = new MessageHeaderDecoder();
    private long nextQuestionNs;
    private int incarnation;
    private List<Integer> tenancies = List.of(0, 0, 0);

    private long asked = NONE;
    private long pledge;
    private long life;
    private Ruling wanted = Ruling.NONE;
    private Ruling ruling = Ruling.NONE;

    KeeperLinks(long venueId, int shard, Loop loop, Timeouts timeouts) {
        this.venueId = venueId;
        this.shard = shard;
        this.loop = loop;
        this.timeouts = timeouts;
    }

    LinkHandler accept(Link link, KeeperHelloDecoder hello) {
        if (hello.venueId() != venueId || hello.shard() != shard) {
            throw new MalformedDataException("a keeper for another venue or shard called");
        }
        if (lines.size() == MAX_KEEPERS) {
            throw new MalformedDataException("it has links from " + MAX_KEEPERS + " keepers");
        }
        var line = new Line(link, hello.sharesMachine() == Bool.YES, hello.name());
        lines.add(line);
        line.ask();
        return line;
    }

    /** A live keeper, or {@link #NONE}. One on this replica's own machine would not outlast a reboot, so it comes last. */
    long choose(long nowNs) {
        long chosen = NONE;
        for (Line line : lines) {
            if (line.isAlive(nowNs) && (chosen == NONE || !line.sharesMachine)) {
                chosen = line.nonce;
            }
        }
        return chosen;
    }

    /** Its gateway's, or null unless it is in reach, in that term or a later one. */
    @Nullable
    String nameOf(long keeper, long nowNs) {
        Line line = lineOf(keeper, nowNs);
        return line == null ? null : line.name;
    }

    /** The name of such a gateway, or null. An emptied replica with an old venue file has nobody else to ask. */
    @Nullable
    String oneThatKnowsALaterTenant(long nowNs) {
        return lines.stream()
                .filter(line -> line.knowsLaterTenant && line.isAlive(nowNs))
                .map(line -> line.name)
                .findFirst()
                .orElse(null);
    }

    /** Returns true once this very keeper has ended that term. */
    boolean recall(long keeper, long nowNs) {
        Line line = lineOf(keeper, nowNs);
        if (line != null && line.nonce == keeper) {
            line.askToForget();
        }
        return line != null && KeeperNonce.isLater(line.nonce, keeper);
    }

    private @Nullable Line lineOf(long keeper, long nowNs) {
        for (Line line : lines) {
            if (KeeperNonce.isSameKeeper(line.nonce, keeper) && line.isAlive(nowNs)) {
                return line;
            }
        }
        return null;
    }

    /** Those of the gateways that have not answered a recall, and have no live link to be asked on. */
    List<String> unreachedAmong(Collection<String> gateways, long nowNs) {
        return gateways.stream()
                .filter(name -> !recalled.contains(name)
                        && lines.stream().noneMatch(line -> line.name.equals(name) && line.isAlive(nowNs)))
                .sorted()
                .toList();
    }

    /**
     * Returns true once these gateways, and any other in reach, have ended their terms. It asks none unless it can ask all,
     * since a pledge that they keep may yet heal this replica. It goes by names, for a pledge whose keeper is not known.
     */
    boolean recallAll(Collection<String> gateways, long nowNs) {
        if (!unreachedAmong(gateways, nowNs).isEmpty()) {
            return false;
        }
        boolean isDone = true;
        for (Line line : lines) {
            if (line.isAlive(nowNs) && !recalled.contains(line.name)) {
                line.askToForget();
            }
            isDone &= line.nonceToForget == 0 || !line.isAlive(nowNs);
        }
        return isDone;
    }

    /** Call it when a pledge is given, which no earlier recall covers. */
    void endRecall() {
        recalled.clear();
        lines.forEach(line -> line.nonceToForget = 0);
    }

    /** Whether it is in reach, and in that term. */
    boolean isAlive(long keeper, long nowNs) {
        for (int i = 0; i < lines.size(); i++) {
            if (lines.get(i).nonce == keeper && lines.get(i).isAlive(nowNs)) {
                return true;
            }
        }
        return false;
    }

    /** Asks from now on about this pledge, in place of any other. */
    void ask(long keeper, long aboutPledge, Ruling wish, long asLife) {
        if (aboutPledge != pledge || wish != wanted || asLife != life) {
            life = asLife;
            asked = keeper;
            pledge = aboutPledge;
            wanted = wish;
            ruling = Ruling.NONE;
            lines.forEach(line -> line.staleAnswersDue = line.answersDue);
            nextQuestionNs = 0;
        }
    }

    /** Tells the keepers at once of an override or a new tenant, so that they seal nothing for a life that knows of neither. */
    @SuppressWarnings("ReferenceEquality") // The list is replaced on every change.
    void describe(int itsIncarnation, List<Integer> itsTenancies) {
        if (itsIncarnation != incarnation || itsTenancies != tenancies) {
            incarnation = itsIncarnation;
            tenancies = itsTenancies;
            nextQuestionNs = 0;
        }
    }

    Ruling rulingOn(long aboutPledge) {
        return aboutPledge == pledge ? ruling : Ruling.NONE;
    }

    /** A refusal to break a pledge reads like a seal, but grants none. */
    boolean hasSealed(long aboutPledge) {
        return wanted == Ruling.SEALED && rulingOn(aboutPledge) == Ruling.SEALED;
    }

    /** The question is also the links' heartbeat. */
    void work(long nowNs) {
        if (nowNs < nextQuestionNs) {
            return;
        }
        nextQuestionNs = nowNs + timeouts.keeperBeatNs();
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            if (nowNs - line.heardNs < timeouts.deadLinkNs()) {
                line.ask();
            } else {
                line.link.close();
            }
        }
    }

    private final class Line implements LinkHandler {
        final Link link;
        final boolean sharesMachine;
        final String name;
        /** 0 until it has answered. */
        long nonce;
        /** 0 unless it owes an answer to a recall. */
        long nonceToForget;

        /** A keeper answers each question, in order. */
        int answersDue;
        /** Those to an earlier question, which could pass for this one's. */
        int staleAnswersDue;

        boolean knowsLaterTenant;
        long heardNs = loop.nanoTime();

        Line(Link link, boolean sharesMachine, String name) {
            this.link = link;
            this.sharesMachine = sharesMachine;
            this.name = name;
        }

        boolean isAlive(long nowNs) {
            return nonce != 0 && link.isOpen() && nowNs - heardNs < timeouts.deadLinkNs();
        }

        void askToForget() {
            if (nonceToForget == 0) {
                nonceToForget = nonce;
                nextQuestionNs = 0;
            }
        }

        void ask() {
            question.wrapAndApplyHeader(link.claim(QUESTION_LENGTH), 0, header)
                    .keeper(nonceToForget == 0 ? asked : nonceToForget)
                    .pledge(pledge)
                    .wanted(nonceToForget == 0 ? wanted : Ruling.FORGOTTEN)
                    .incarnation(incarnation)
                    .life(life)
                    .putTenancies(tenancies.get(0), tenancies.get(1), tenancies.get(2));
            link.commit(QUESTION_LENGTH);
            answersDue++;
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            if (length < MessageHeaderDecoder.ENCODED_LENGTH
                    || kind.wrap(frame, 0).templateId() != KeeperRulingDecoder.TEMPLATE_ID
                    || kind.blockLength() < SHORTEST_RULING
                    || length < kind.encodedLength() + kind.blockLength()
                    || answer.wrapAndApplyHeader(frame, 0, kind).rulingRaw() > Ruling.FORGOTTEN.value()) {
                loop.log("drops a keeper's link: it sent a frame that no keeper sends");
                link.close();
                return;
            }
            nonce = answer.keeper();
            knowsLaterTenant = kind.blockLength() > SHORTEST_RULING && answer.knowsLaterTenantRaw() != 0;
            heardNs = loop.nanoTime();
            if (answer.ruling() == Ruling.FORGOTTEN && nonceToForget != 0 && nonce != nonceToForget) {
                nonceToForget = 0;
                recalled.add(name);
            }
            answersDue--;
            if (staleAnswersDue > 0) {
                staleAnswersDue--;
            } else if (answer.pledge() == pledge && ruling != wanted && KeeperNonce.isSameKeeper(nonce, asked)) {
                ruling = answer.ruling() == Ruling.FORGOTTEN ? Ruling.NONE : answer.ruling();
            }
        }

        @Override
        public void onClosed(Link from) {
            lines.remove(this);
        }
    }
}
