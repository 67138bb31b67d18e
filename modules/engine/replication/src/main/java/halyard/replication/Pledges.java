package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.GivenPledge;
import halyard.journal.Witness;
import halyard.orders.Site;
import halyard.replication.sbe.PledgeEncoder;
import halyard.replication.sbe.PledgeStep;
import halyard.replication.sbe.StatusDecoder;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.Ruling;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica recover from one peer while the other is away. Its <i>pledge</i> is its word to that peer, the
 * <i>holder</i>, that it will form no pair with the third. So the holder has every final entry, and can vouch alone for the
 * replica's next life, whatever disk that starts on. A holder keeps a pledge only in its process.
 *
 * <p>A bound replica <i>shuns</i> the third: no status passes either way, and so no vote, sync or confirmation. The holder
 * frees it on request. If the holder is lost, a {@linkplain KeeperLinks keeper} can break the pledge, unless any other
 * life has had it sealed. No pledge heals without that seal, so a {@link Recall} ends those of a holder that is replaced or left
 * out.
 */
public final class Pledges {
    /** Of the pledge that this replica has given. */
    enum State {
        FREE,
        OFFERED,
        /** An earlier process's. Only the holder can confirm this life, since the third may not know of a later one. */
        WITNESSED,
        /** It has asked the holder and any keeper to free it. */
        ENDING,
        /** The same, while an operator may leave the holder out. It hears the third, but votes only for an override. */
        WAIVED
    }

    /** The low bits of a pledge's ID name its holder's seat and tenancy, so that one store puts all in the witness. */
    private static final long HOLDER_BITS = 0x3ffff;

    private static final long SEAT_BITS = 3;

    private final Standing self;
    private final Witness witness;
    private final Timeouts timeouts;
    private final Loop loop;
    private final KeeperLinks keepers;
    private final Recall recall;
    private final Consumer<Peer> hangUp;
    private final PledgeLine[] lines;
    private final long startNs;

    private State state = State.FREE;
    /** These describe the pledge unless it is free. */
    private PledgeLine holder;

    private long id;
    private long keeper;
    private boolean isStored;
    private int promisedThen;
    private Anchor tipThen = Anchor.ORIGIN;
    private int incarnationThen;
    private long lastTurnNs;

    /** {@code hangUp} ends the link to a peer, and forgets all that it said. */
    Pledges(
            Standing self,
            Peer[] peers,
            KeeperLinks keepers,
            Recall recall,
            Timeouts timeouts,
            Loop loop,
            Consumer<Peer> hangUp) {
        this.self = self;
        this.keepers = keepers;
        this.recall = recall;
        this.timeouts = timeouts;
        this.loop = loop;
        this.hangUp = hangUp;
        startNs = loop.nanoTime();
        witness = self.journal.witness();
        lines = new PledgeLine[] {new PledgeLine(peers[0], timeouts), new PledgeLine(peers[1], timeouts)};
        holder = lines[0];
        if (self.life.isClaimed() && witness.pledge() != 0) {
            state = State.WITNESSED;
            id = witness.pledge();
            holder = lines[isHolderOf(id, lines[0]) ? 0 : 1];
            keeper = witness.pledgeKeeper();
        } else {
            witness.notePledge(0, 0);
        }
    }

    /** The holder of this replica's pledge, if it is bound. */
    public @Nullable Site pledgedTo() {
        return state == State.FREE ? null : holder.peer.site;
    }

    /** Whether its holder has said that it holds this replica's present pledge, which it has not asked to end. */
    public boolean isHeld() {
        return state == State.OFFERED && holder.said.held() == id;
    }

    /** The peer that this replica could vouch for, if there is one. */
    public @Nullable Site holdsPledgeOf() {
        for (PledgeLine line : lines) {
            if (line.held != 0) {
                return line.peer.site;
            }
        }
        return null;
    }

    boolean shuns(Peer peer) {
        return isBoundAgainst(peer) && state != State.WAIVED;
    }

    boolean isBoundAgainst(Peer peer) {
        return state != State.FREE && peer != holder.peer;
    }

    /** Whether a recovering peer's vote makes a pair with this replica's. */
    boolean vouchesFor(Peer peer) {
        PledgeLine line = lineTo(peer);
        return line.held != 0 && line.said.step() == PledgeStep.REDEEM && line.said.pledge() == line.held;
    }

    /** The peer from which alone this replica may recover. */
    @Nullable
    Peer voucher() {
        for (PledgeLine line : lines) {
            boolean stands = keepers.hasSealed(line.owed);
            if (isRedeemable(line) && stands && self.life.isKnownTo(line.peer)) {
                return line.peer;
            }
        }
        return null;
    }

    /** Whether a peer holds an earlier life's pledge. It would vouch for a later one too, so this one must not count unbound. */
    boolean isOwed() {
        return isOwed(lines[0]) || isOwed(lines[1]);
    }

    /** Call it just before a recovery ends. A replica that was vouched for is bound until the holder has let go. */
    void inherit() {
        Peer voucher = voucher();
        if (voucher != null) {
            loop.log("goes on by its pledge, which " + voucher.site + " holds");
            PledgeLine line = lineTo(voucher);
            bind(State.ENDING, line, line.owed, line.said.heldKeeper());
        } else if (isOwed()) {
            throw new IllegalStateException("it has recovered unbound, while a peer holds its pledge");
        }
    }

    void onMessage(Peer peer, DirectBuffer frame, long nowNs) {
        PledgeLine line = lineTo(peer);
        line.read(frame, nowNs);
        hold(line); // They may be its last words, with the link's end right behind.
    }

    /** Returns whether the status may be read. */
    boolean admitsStatus(Peer peer, StatusDecoder status, long nowNs) {
        PledgeLine line = lineTo(peer);
        // A bound one has its pledge broken instead, which the keeper refuses if a namesake has healed by it.
        boolean awaitsBreak = state != State.FREE && !recall.stored().isNone();
        line.awaitsRecall =
                mayBeHoldersSuccessor(line, status) && (awaitsBreak || !recall.carryOutFor(peer.site, nowNs));
        if (line.awaitsRecall) {
            return false;
        }
        line.onStatus(status, nowNs);
        if (self.recovering && status.nonceHeard() == self.nonce) {
            line.owed = line.said.held(); // A holder says so ahead of its first echo on each link.
        }
        return !shuns(peer);
    }

    private boolean mayBeHoldersSuccessor(PledgeLine line, StatusDecoder status) {
        if (self.journal.state().storesPledges()) {
            return isHolderOf(recall.stored().id(), line) && recall.mayHaveMoved(line.peer, status);
        }
        return isBoundToFormerTenantOf(line) || (!line.peer.heard && recall.mayBeNewTenant(status));
    }

    /** The gateways that an override would have to wait for. */
    public List<String> unreachedKeepers(long nowNs) {
        return mayHavePledgeOut() ? recall.unreachedByOverride(nowNs) : List.of();
    }

    List<String> unreachedKeepers(OverrideTerms terms, long nowNs) {
        return mayHavePledgeOut() ? recall.unreached(terms, nowNs) : List.of();
    }

    /** Returns true once no pledge can heal this replica back to before the override. */
    boolean recallFor(OverrideTerms terms, long nowNs) {
        return !mayHavePledgeOut() || recall.carryOutFor(terms, nowNs);
    }

    private boolean mayHavePledgeOut() {
        return self.recovering || state != State.FREE;
    }

    void onLinkChanged(Peer peer) {
        lineTo(peer).forget();
    }

    void work(long nowNs) {
        lastTurnNs = nowNs;
        hold(lines[0]);
        hold(lines[1]);
        switch (state) {
            case FREE -> {}
            case OFFERED -> reviewOffer(nowNs);
            case WITNESSED -> reviewWitnessed(nowNs);
            case ENDING -> reviewEnding();
            case WAIVED -> reviewWaived();
        }
        if (self.recovering) {
            askForSeal(nowNs);
        } else {
            considerGiving(nowNs);
        }
        keepFolderCurrent(nowNs);
        keepers.describe(self.journal.state().incarnation(), self.tenancies.latest());
        keepers.work(nowNs);
        checkInvariants();
    }

    /** Sends what has changed, ahead of the status. Returns whether a status may follow. */
    boolean tell(Peer peer, Link link, long nowNs) {
        PledgeLine line = lineTo(peer);
        if (state == State.FREE && !self.recovering && line.isIdle()) {
            return true;
        }
        boolean isApart = line.isShunning() || shuns(peer);
        PledgeEncoder message = line.begin()
                .shuns(StatusSender.flag(shuns(peer)))
                .lifeHeard(isApart ? witness.peerLife(peer.site.ordinal()) : Witness.NO_LIFE)
                .released(letsGo(line) ? line.said.pledge() : 0);
        if (peer.heard) { // Only then is it known not to be a new tenant.
            message.held(line.held).heldKeeper(line.held == 0 ? 0 : line.heldKeeper);
        }
        describeGiven(line, message);
        line.send(link, shuns(peer), nowNs);
        return !shuns(peer);
    }

    /** One that shuns sends no status, which would show whether it is on a machine that the holder has left. */
    private boolean letsGo(PledgeLine line) {
        return line.said.step() == PledgeStep.END && line.held == 0 && (self.isSound() || !shuns(line.peer));
    }

    /** For operators, if a pledge keeps this replica and the only peer that it hears apart. Otherwise empty. */
    String note(long nowNs) {
        for (PledgeLine line : lines) {
            if (line.awaitsRecall && recall.isRefused()) {
                return "halted: it can't meet " + line.peer.site + "'s new engine, since it was started more than once"
                        + " to heal by its pledge to the former one. Make sure that " + self.site
                        + " has only one engine"
                        + " for this shard, stop the new engine and run 'halyard resume --without " + line.peer.site
                        + "'";
            }
            List<String> unreached = line.awaitsRecall ? recall.unreached(nowNs) : List.of();
            if (!unreached.isEmpty()) {
                return "halted: it can't meet " + line.peer.site + "'s new engine until it reaches "
                        + String.join(" and ", unreached) + ", which may keep a pledge to the former one."
                        + " Start that gateway on the machine where it last ran. If that is gone or has rebooted, stop the new"
                        + " engine and run 'halyard resume --without " + line.peer.site + " --stopped "
                        + String.join(",", unreached) + "'";
            }
        }
        for (PledgeLine line : lines) {
            Site missing = otherThan(line).peer.site;
            boolean isOwn = shuns(line.peer);
            if ((isOwn || line.isShunning())
                    && line.isPresent(nowNs)
                    && !otherThan(line).isPresent(nowNs)) {
                String bond = (isOwn ? self.site : line.peer.site) + " is pledged to " + missing + ", which is away. ";
                if (!isOwn) {
                    return bond + "Its own note says whether a keeper can free it";
                }
                String ofKeeper = noteOfKeeper(bond + "It ", keeper, id, Ruling.BROKEN, nowNs);
                return ofKeeper.isEmpty() ? "halted: " + bond + Obstacles.remediesWithout(missing) : ofKeeper;
            }
        }
        return "";
    }

    /**
     * For operators, if a pledge may yet heal this replica or its only peer. Otherwise empty. Only the one that recovers can
     * reach the keeper, so only it can tell that none will.
     */
    String noteOfHealing(Peer peer, long nowNs) {
        PledgeLine line = lineTo(peer);
        if (line.held != 0) {
            return "holds " + peer.site + "'s pledge. That replica's note says whether it can heal by it";
        }
        if (!isInNewLife()) {
            return "";
        }
        if (peer.said.nonceHeard() != self.nonce) {
            return "catching up"; // The peer has yet to say what it holds.
        }
        return noteOfKeeper("", line.said.heldKeeper(), line.said.held(), Ruling.SEALED, nowNs);
    }

    /** Empty if that ruling can't come. */
    private String noteOfKeeper(String lead, long nonce, long pledge, Ruling wanted, long nowNs) {
        Ruling ruling = keepers.rulingOn(pledge);
        if (nonce == KeeperLinks.NONE || (ruling != Ruling.NONE && ruling != wanted)) {
            return "";
        }
        boolean isInReach = keepers.nameOf(nonce, nowNs) != null;
        if (ruling == wanted || (isInReach && wanted == Ruling.BROKEN) || keepers.isAlive(nonce, nowNs)) {
            return lead + "waits for its pledge's keeper to answer";
        }
        List<String> unlinked = isInReach ? List.of() : recall.unlinked(nowNs);
        // A keeper dials its replica, which takes up to a second after a restart.
        String verdict = nowNs - startNs < 2 * timeouts.deadLinkNs() ? "" : "halted: ";
        return unlinked.isEmpty()
                ? ""
                : verdict + lead + "waits for " + String.join(" and ", unlinked) + ", which may keep its pledge."
                        + " If this lasts, mend the link, or start any that has stopped";
    }

    /** The holder's side. */
    private void hold(PledgeLine line) {
        if (line.isIdle()) {
            return;
        }
        Peer peer = line.peer;
        PledgeStep step = line.said.step();
        boolean isDisowned = step == PledgeStep.NONE && peer.isSound() && peer.said.nonceHeard() == self.nonce;
        // A former tenant may be running still, so a new one needs both peers.
        boolean isReplaced = self.tenancies.isFormer(peer.site, line.heldTenancy);
        boolean isOverridden = self.journal.state().incarnation() != line.heldIncarnation;
        if (line.held != 0 && (step == PledgeStep.END || isDisowned || isReplaced || isOverridden)) {
            line.held = 0;
            loop.log("lets go of " + peer.site + "'s pledge");
        }
        if (step == PledgeStep.OFFER && line.said.pledge() != line.held && mayTake(line)) {
            line.held = line.said.pledge();
            line.heldKeeper = line.said.keeper();
            line.heldTenancy = peer.said.tenancy();
            line.heldIncarnation = self.journal.state().incarnation();
            loop.log("holds " + peer.site + "'s soft pledge");
        }
    }

    private boolean mayTake(PledgeLine line) {
        // The echo shows that the offer is no straggler from before a release.
        boolean isCurrent = line.peer.heard && line.said.nonceHeard() == self.nonce;
        boolean hasPromises = self.promised() >= line.said.promised();
        var offered = new Anchor(line.said.journalEnd(), 0, line.said.lastEpoch());
        Anchor tip = self.journal.tip();
        boolean hasEntries = !offered.beats(tip.epoch(), tip.offset());
        return isCurrent && !line.peer.isSuperseded && hasPromises && hasEntries && self.isSound();
    }

    private void considerGiving(long nowNs) {
        if (state != State.FREE || self.waived != Standing.NO_SITE) {
            return;
        }
        for (PledgeLine line : lines) {
            PledgeLine third = otherThan(line);
            long chosen = third.isLost(nowNs) && wouldHold(line, nowNs) ? keepers.choose(nowNs) : KeeperLinks.NONE;
            if (chosen != KeeperLinks.NONE) {
                bind(State.OFFERED, line, (loop.random().nextLong() & ~HOLDER_BITS) | markOf(line), chosen);
                loop.log("gives " + line.peer.site + " a soft pledge, since " + third.peer.site + " is away");
                return;
            }
        }
    }

    private boolean wouldHold(PledgeLine line, long nowNs) {
        return line.peer.isSound()
                && !line.isLost(nowNs)
                && !self.diskStuck
                && line.peer.heardWithin(nowNs, timeouts.takeoverNs())
                && line.peer.said.hearsThirdRaw() == 0;
    }

    private void bind(State bound, PledgeLine to, long pledge, long itsKeeper) {
        state = bound;
        holder = to;
        id = pledge;
        keeper = itsKeeper;
        isStored = false;
        promisedThen = self.promised();
        tipThen = self.journal.tip();
        recall.onPledgeGiven();
        witness.notePledge(id, keeper);
        hangUp.accept(otherThan(to).peer);
    }

    /** A pledge is on the disk before it is offered, and stays there for as long as it may heal. */
    private void keepFolderCurrent(long nowNs) {
        if (state != State.FREE) {
            recall.store(id, keeper, nowNs);
            isStored |= self.journal.state().isDurableButForNotes();
        } else if (self.isSound()) {
            self.journal.state().setPledge(GivenPledge.NONE);
        }
    }

    private void reviewOffer(long nowNs) {
        // With its holder lost it can heal nothing, and its keeper might be lost next.
        boolean isUseless = holder.isLost(nowNs) || holder.awaitsRecall || self.waived != Standing.NO_SITE;
        boolean isThirdBack = otherThan(holder).isPresent(nowNs) || holder.peer.said.hearsThirdRaw() != 0;
        if (isUseless || isThirdBack || !keepers.isAlive(keeper, nowNs)) {
            state = State.ENDING;
            reviewEnding();
        }
    }

    private void reviewWitnessed(long nowNs) {
        boolean isThirdBack = otherThan(holder).isPresent(nowNs);
        long thirdHeard = otherThan(holder).said.lifeHeard();
        boolean isRefuted = thirdHeard != Witness.NO_LIFE && thirdHeard != witness.life();
        if (isThirdBack && (isRefuted || self.life.isForgottenBy(holder.peer))) {
            self.life.giveUpClaim();
        }
        if (self.isSound()) {
            state = State.ENDING;
            reviewEnding();
        } else if (!self.life.isClaimed()) {
            free("a new life has begun");
        } else if (isThirdBack && isBroken()) {
            free("its keeper has broken it");
        }
    }

    private void reviewEnding() {
        if (holder.said.released() == id && isHoldersWordGood()) {
            free(holder.peer.site + " has let go");
        } else if (isBroken()) {
            free("its keeper has broken it");
        } else if (state == State.ENDING && self.waived == holder.peer.site.ordinal()) {
            state = State.WAIVED;
            incarnationThen = self.journal.state().incarnation();
        }
    }

    /**
     * A new tenant would let go too, and so would a holder that has healed a namesake. A status exposes both. A holder that
     * shuns sends none, so it must name this very life.
     */
    private boolean isHoldersWordGood() {
        return holder.isShunning() ? holder.said.lifeHeard() == self.life.id() : holder.peer.heard;
    }

    private void reviewWaived() {
        if (self.journal.state().incarnation() > incarnationThen) {
            if (self.journal.state().isDurable()) {
                free("an operator has left " + holder.peer.site + " out");
            }
        } else if (self.waived != holder.peer.site.ordinal()) {
            state = State.ENDING;
            hangUp.accept(otherThan(holder).peer);
        } else {
            reviewEnding();
        }
    }

    /** Asks for that too. */
    private boolean isBroken() {
        keepers.ask(keeper, id, Ruling.BROKEN, self.life.id());
        return keepers.rulingOn(id) == Ruling.BROKEN;
    }

    private void free(String why) {
        state = State.FREE;
        witness.notePledge(0, 0);
        loop.log("is free of its pledge: " + why);
    }

    private void askForSeal(long nowNs) {
        for (PledgeLine line : lines) {
            if (isRedeemable(line)) {
                keepers.ask(line.said.heldKeeper(), line.owed, Ruling.SEALED, self.life.id());
                recall.store(line.owed, line.said.heldKeeper(), nowNs);
            }
        }
    }

    /** With the third in reach it recovers from both, and has the pledge ended instead. */
    private boolean isRedeemable(PledgeLine line) {
        return isInNewLife()
                && line.owed != 0
                && line.said.held() == line.owed
                && !otherThan(line).isPresent(lastTurnNs);
    }

    private boolean isInNewLife() {
        return self.recovering && !self.life.isClaimed();
    }

    private boolean isOwed(PledgeLine line) {
        return self.recovering && line.owed != 0 && !self.hasLeftOut(line.peer);
    }

    private void describeGiven(PledgeLine line, PledgeEncoder message) {
        if (isBoundTo(line) && state == State.OFFERED) {
            message.step(isStored ? PledgeStep.OFFER : PledgeStep.NONE)
                    .pledge(id)
                    .keeper(keeper)
                    .nonceHeard(line.peer.said.nonce())
                    .promised(promisedThen)
                    .lastEpoch(tipThen.epoch())
                    .journalEnd(tipThen.offset());
        } else if (isBoundTo(line) && state != State.WITNESSED) {
            message.step(PledgeStep.END).pledge(id);
        } else if (voucher() == line.peer) {
            message.step(PledgeStep.REDEEM).pledge(line.owed);
        } else if (isInNewLife() && line.owed != 0 && otherThan(line).isPresent(lastTurnNs)) {
            message.step(PledgeStep.END).pledge(line.owed);
        }
    }

    private void checkInvariants() {
        boolean holdsAny = lines[0].held != 0 || lines[1].held != 0;
        require(!holdsAny || self.isSound(), "a recovering replica holds a pledge");
        if (state != State.FREE) {
            Peer third = otherThan(holder).peer;
            require(witness.pledge() == id, "its witness lacks its pledge");
            require(!shuns(third) || !third.heard, "it has read a status from the peer that it shuns");
            require(self.isSound() || state == State.WITNESSED, "a recovering replica has given a pledge");
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }

    private boolean isBoundTo(PledgeLine line) {
        return state != State.FREE && line == holder;
    }

    private boolean isHolderOf(long pledge, PledgeLine line) {
        return (pledge & SEAT_BITS) == (markOf(line) & SEAT_BITS);
    }

    private boolean isBoundToFormerTenantOf(PledgeLine line) {
        return isBoundTo(line) && (id & HOLDER_BITS) != markOf(line);
    }

    private PledgeLine lineTo(Peer peer) {
        return lines[lines[0].peer == peer ? 0 : 1];
    }

    private PledgeLine otherThan(PledgeLine line) {
        return lines[lines[0] == line ? 1 : 0];
    }

    private long markOf(PledgeLine line) {
        int seat = line.peer.site.ordinal();
        return (((long) self.tenancies.latest().get(seat) << 2) | (seat + 1)) & HOLDER_BITS;
    }
}
