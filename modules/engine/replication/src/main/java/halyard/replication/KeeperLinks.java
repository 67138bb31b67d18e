package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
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

/**
 * The links from the keepers in this replica's site. A <i>keeper</i> is a gateway's process that rules once on each
 * pledge, for whoever asks first: broken, which frees the giver, or sealed, which lets a later life recover by it.
 * A replica that can't tell which pledges it has left behind <i>recalls</i> them: every keeper forgets all that it had.
 */
final class KeeperLinks {
    private static final int MAX_KEEPERS = 256;
    private static final int QUESTION_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + AskKeeperEncoder.BLOCK_LENGTH;
    private static final int RULING_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH + KeeperRulingDecoder.BLOCK_LENGTH;

    /**
     * One process.
     *
     * @param post its node's name and address, which one process has at a time. Only the process that chose it knows that.
     */
    record Keeper(long nonce, String post) {
        static final Keeper NONE = knownBy(0);

        static Keeper knownBy(long nonce) {
            return new Keeper(nonce, "");
        }

        boolean isNone() {
            return nonce == 0;
        }
    }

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

    private Keeper asked = Keeper.NONE;
    private long pledge;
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
        var line = new Line(link, hello.sharesMachine() == Bool.YES, hello.name(), hello.address());
        lines.add(line);
        line.ask();
        return line;
    }

    /** A live keeper, or {@link Keeper#NONE}. One on this replica's own machine would not outlast a reboot, so it comes last. */
    Keeper choose(long nowNs) {
        Keeper chosen = Keeper.NONE;
        for (Line line : lines) {
            if (line.isAlive(nowNs) && (chosen.isNone() || !line.sharesMachine)) {
                chosen = new Keeper(line.nonce, line.post);
            }
        }
        return chosen;
    }

    /** With its post, if it has a link. */
    Keeper find(long nonce) {
        return lines.stream()
                .filter(line -> line.nonce == nonce)
                .map(line -> new Keeper(nonce, line.post))
                .findAny()
                .orElse(Keeper.knownBy(nonce));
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
     * Returns true once these gateways, and any other in reach, have forgotten every pledge. It asks none unless it can ask
     * all, since a pledge that they keep may yet heal this replica.
     */
    boolean recall(Collection<String> gateways, long nowNs) {
        if (!unreachedAmong(gateways, nowNs).isEmpty()) {
            return false;
        }
        boolean isDone = true;
        for (Line line : lines) {
            if (line.isAlive(nowNs) && line.nonceToForget == 0 && !recalled.contains(line.name)) {
                line.nonceToForget = line.nonce;
                nextQuestionNs = 0;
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

    boolean isAlive(Keeper keeper, long nowNs) {
        for (int i = 0; i < lines.size(); i++) {
            if (lines.get(i).nonce == keeper.nonce && lines.get(i).isAlive(nowNs)) {
                return true;
            }
        }
        return false;
    }

    /** Asks from now on about this pledge, in place of any other. */
    void ask(Keeper keeper, long aboutPledge, Ruling wish) {
        if (aboutPledge != pledge || wish != wanted) {
            asked = keeper;
            pledge = aboutPledge;
            wanted = wish;
            ruling = Ruling.NONE;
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
        final String post;
        /** 0 until it has answered. */
        long nonce;
        /** 0 unless it owes an answer to a recall. */
        long nonceToForget;

        long heardNs = loop.nanoTime();

        Line(Link link, boolean sharesMachine, String name, String address) {
            this.link = link;
            this.sharesMachine = sharesMachine;
            this.name = name;
            post = name + " " + address;
        }

        boolean isAlive(long nowNs) {
            return nonce != 0 && link.isOpen() && nowNs - heardNs < timeouts.deadLinkNs();
        }

        void ask() {
            question.wrapAndApplyHeader(link.claim(QUESTION_LENGTH), 0, header)
                    .keeper(nonceToForget == 0 ? asked.nonce : nonceToForget)
                    .pledge(pledge)
                    .wanted(nonceToForget == 0 ? wanted : Ruling.FORGOTTEN)
                    .incarnation(incarnation)
                    .putTenancies(tenancies.get(0), tenancies.get(1), tenancies.get(2));
            link.commit(QUESTION_LENGTH);
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            if (length < RULING_LENGTH
                    || kind.wrap(frame, 0).templateId() != KeeperRulingDecoder.TEMPLATE_ID
                    || kind.blockLength() < KeeperRulingDecoder.BLOCK_LENGTH
                    || answer.wrapAndApplyHeader(frame, 0, kind).rulingRaw() > Ruling.FORGOTTEN.value()) {
                loop.log("drops a keeper's link: it sent a frame that no keeper sends");
                link.close();
                return;
            }
            nonce = answer.keeper();
            heardNs = loop.nanoTime();
            if (answer.ruling() == Ruling.FORGOTTEN && nonceToForget != 0 && nonce != nonceToForget) {
                nonceToForget = 0;
                recalled.add(name);
            }
            if (answer.pledge() != pledge || ruling != Ruling.NONE) {
                return;
            }
            if (nonce == asked.nonce) {
                ruling = answer.ruling() == Ruling.FORGOTTEN ? Ruling.NONE : answer.ruling();
            } else if (!post.isEmpty() && post.equals(asked.post) && !KeeperLinks.this.isAlive(asked, heardNs)) {
                // The keeper has ended or forgotten, so it will seal nothing. Nor has it for a later life, since this
                // one runs.
                ruling = Ruling.BROKEN;
            }
        }

        @Override
        public void onClosed(Link from) {
            lines.remove(this);
        }
    }
}
