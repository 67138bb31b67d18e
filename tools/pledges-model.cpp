// Searches every state of one shard's replication with pledges, within bounds. journal/pledges.md has the runs.
//
//   g++ -O3 -o /tmp/model tools/pledges-model.cpp
//   /tmp/model faults=2 pledges=1                 every state within those bounds
//   /tmp/model faults=2 pledged=1                 only those that follow South's pledge to North
//   /tmp/model faults=2 without=recount           the same with one rule removed; prints a shortest trace
//
// Any message may be lost, and with late=1 one may be held until its link carries another. There are no clocks: anyone may
// stand, pledge or end a pledge at any time. A keeper may rule either way, end its term by a restart, a stall or a recall, or
// with roams=1 start on another machine and run on. It hears nothing that a replica doesn't ask it.
// Faults: a process restarts on its witness; a machine reboots on its own disk, an old one or an empty one; with moves=1 a
// replica moves to a new machine and back. In three more, the former engine runs on. With tenants=1 a seat gets a new tenant, and
// every venue file but the new tenant's is stale. With namesakes=1 it gets another engine of the same tenancy. With
// overrides=1 an operator leaves it out, and with wrong=1 also calls a running keeper stopped. Only one disk is bad at a time.
//
// Checked in every state: no two final journals differ, and of any two replicas that may pair, one has every ack.
// Left to the simulator: unsynced writes, proposals, checkpoints, run numbers, elections under an override, and that healing ends.
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <vector>
using namespace std;
typedef uint8_t u8;

map<string, int> bounds = {{"faults", 1}, {"pledges", 1}, {"late", 0},  {"entries", 1}, {"epochs", 1},
                           {"moves", 0},  {"tenants", 0}, {"namesakes", 0}, {"overrides", 0}, {"wrong", 0}, {"heeds", 0},
                           {"roams", 0},  {"pledged", 0}};
int FAULTS, PLEDGES, LATE, ENTRIES, EPOCHS, MOVES, TENANTS, NAMESAKES, OVERRIDES, WRONG, HEEDS, ROAMS, PLEDGED;

enum Rule { NONE, SHUN, CHECK_JOURNAL, CHECK_PROMISE, SEAL, IN_WITNESS, INHERIT, OWED, RECOUNT, HOLDER_CONFIRMS,
            SAME_KEEPER, HEIR, SAME_TENANT, RECALL, SAME_RECALLED, OUTRUN, BOUND_BREAK, SUPERSEDED, SOLE_HEIR, NAMES_LIFE };
const vector<string> RULES = {"", "shun", "check-journal", "check-promise", "seal", "in-witness", "inherit", "owed",
                              "recount", "holder-confirms", "same-keeper", "heir", "same-tenant", "recall",
                              "same-recalled", "outrun", "bound-break", "superseded", "sole-heir", "names-life"};
Rule removed = NONE;
bool rule(Rule r) { return removed != r; }

enum Role { BACKUP, CANDIDATE, PRIMARY };
enum Other { NO_OTHER, LEFT_MACHINE, FORMER_TENANT, USED };
const int OTHER = 3, SEVERAL_LIVES = 255;

struct Node {
    u8 promised, tip, knowsOfTenant, out, outHolder;   // the disk
    u8 life, peerLife[3], pledge, holder;              // the witness
    u8 sound, claimed, role, holds[3];                 // the process
    u8 isGiver, ending, tipThen, promisedThen;         //   while it is bound
    u8 voters, soundVoters, recounted, best, heard[3]; //   as a candidate
    u8 answered, owed[3], sealed;                      //   while it recovers
    u8 badDisk;                                        // only the model knows
};
enum Kind { EMPTY, HELLO, ANSWER, ASK, VOTE, RECOUNT_IT, RECOUNTED, APPEND, SYNCED, OFFER, END, RELEASED };
const char *KINDS[] = {"", "hello", "answer", "ask", "vote", "recount", "recounted", "append", "synced", "offer", "end", "released"};
struct Message { u8 kind, from, to, senderLives, life, claimed, lifeHeard, knowsOfTenant, epoch, tip, sound, pledge; };
struct State {
    Node node[4];
    Message late;
    u8 parent[8], epochOf[8], entries; // journals form a tree, so one is named by its last entry; 0 is empty
    u8 barred[4], heir[4], hasMoved[4];  // by pledge: whether its keeper seals it no more, and for which life it did
    u8 lives, acked, faults, pledges, other, otherSeat, isNamesake, keepersKnow, failed;
};

bool tracing;
string story;
const char *why = "";
#define SAY(text) (tracing ? (void)(story += text) : (void)0)
int seat(const State &s, int n) { return n == OTHER ? s.otherSeat : n; }
int third(int a, int b) { return 3 - a - b; }
int running(const State &s) { return 3 + (s.other == FORMER_TENANT); }
string name(const State &s, int n) { return (n == OTHER ? "former " : "") + vector<string>{"North", "South", "West"}[seat(s, n)]; }

bool has(const State &s, int tip, int entry) {
    while (tip > entry) tip = s.parent[tip];
    return tip == entry;
}
bool beats(const State &s, int a, int b) { return s.epochOf[a] != s.epochOf[b] ? s.epochOf[a] > s.epochOf[b] : a != b && has(s, a, b); }
void fail(State &s, const char *what) { s.failed = 1, why = what; }
void makeFinal(State &s, int tip) {
    if (has(s, tip, s.acked)) {
        if (tip != s.acked) SAY(", ACK of entry " + to_string(tip));
        s.acked = tip;
    } else if (!has(s, s.acked, tip)) fail(s, "two final journals differ");
}
void append(State &s, Node &n) { s.parent[++s.entries] = n.tip, s.epochOf[s.entries] = n.promised, n.tip = s.entries; }
void standDown(Node &n) { n.role = BACKUP, n.voters = n.soundVoters = n.recounted = n.best = 0; }
void promise(Node &n, int epoch) { if (epoch > n.promised) n.promised = epoch, standDown(n); }
void forgetRecovery(Node &n) { n.answered = n.sealed = 0, memset(n.owed, 0, 3); }
void recovered(Node &n) { n.sound = 1, n.claimed = n.badDisk = 0, forgetRecovery(n); }
void setFree(Node &n) { n.pledge = n.holder = n.isGiver = n.ending = n.tipThen = n.promisedThen = 0; }
void forgetVote(Node &n, int peer) {
    if (n.voters >> peer & 1) n.voters &= ~(1 << peer), n.soundVoters &= ~(1 << peer), n.recounted = 0;
}
void newLife(State &s, Node &n) { n.life = ++s.lives, n.claimed = 0, memset(n.peerLife, 0, 3), setFree(n); }

bool shuns(const Node &n, int peer) { return n.pledge && n.holder != peer && rule(SHUN) && (!n.claimed || rule(HOLDER_CONFIRMS)); }
bool fences(const State &s, int n, int peer) { return peer == OTHER && s.node[n].knowsOfTenant && !s.isNamesake; }
// A former engine stops at the first word from a peer that knows of its successor.
bool heedsSuccessor(const State &s) { return !s.isNamesake || rule(OUTRUN); }
bool awaitsRecall(const State &s, const Node &n, int from) {
    return n.out && n.outHolder == seat(s, from) && s.node[from].badDisk && rule(RECALL);
}
bool isOwed(const Node &n) { return rule(OWED) && (n.owed[0] || n.owed[1] || n.owed[2]); }
bool stands(const Node &n, int pledge) { return pledge && (n.sealed == pledge || !rule(SEAL)); }
bool isOfPledges(int kind) { return kind == OFFER || kind == END || kind == RELEASED; }

void setBound(State &s, int i, int holder, int pledge) {
    Node &n = s.node[i];
    int away = third(seat(s, i), holder);
    setFree(n), n.pledge = n.out = pledge, n.holder = n.outHolder = holder;
    forgetVote(n, away);
    if (s.late.kind && s.late.to == i && seat(s, s.late.from) == away) s.late = {};
}

Message message(const State &s, Kind kind, int from, int to) {
    const Node &n = s.node[from];
    int peer = seat(s, to);
    Message m = {(u8)kind, (u8)from, (u8)to, 1, n.life, n.claimed, n.peerLife[peer], n.knowsOfTenant, n.promised, n.tip, n.sound, n.holds[peer]};
    if (kind == OFFER) m.pledge = n.pledge, m.epoch = n.promisedThen, m.tip = n.tipThen;
    if (kind == END) m.pledge = n.pledge && n.holder == peer ? n.pledge : n.owed[peer];
    if (kind == VOTE && !n.sound) m.pledge = stands(n, n.owed[peer]) ? n.owed[peer] : 0;
    return m;
}

void win(State &s, int i) {
    Node &n = s.node[i];
    if (s.entries > ENTRIES || (!n.sound && isOwed(n))) return;
    n.tip = n.best, standDown(n), n.role = PRIMARY, recovered(n), append(s, n);
    SAY(", " + name(s, i) + " leads epoch " + to_string(n.promised) + " from entry " + to_string(n.tip));
}

// What any message does. Returns false if it is not read further.
bool hear(State &s, const Message &m) {
    Node &n = s.node[m.to];
    int peer = seat(s, m.from);
    if (s.late.kind && s.late.to == m.to && seat(s, s.late.from) == peer) s.late = {};
    bool hidesNamesake = s.isNamesake && m.kind == RELEASED && shuns(s.node[m.from], s.otherSeat) && !rule(NAMES_LIFE); // It sends no status.
    if (fences(s, m.to, m.from) || (m.to == OTHER && m.knowsOfTenant && heedsSuccessor(s) && !hidesNamesake)) return false;
    if (awaitsRecall(s, n, m.from)) return false;
    if (m.knowsOfTenant && s.isNamesake) {
        if (!n.knowsOfTenant && rule(SUPERSEDED)) n.answered &= ~(1 << s.otherSeat);
        n.knowsOfTenant = m.to != OTHER;
    } else if (m.knowsOfTenant && !n.knowsOfTenant) {
        n.knowsOfTenant = 1, n.answered &= ~(1 << s.otherSeat), forgetVote(n, s.otherSeat);
        if (rule(SAME_TENANT)) n.holds[s.otherSeat] = 0;
    }
    if (isOfPledges(m.kind)) return true;
    if (shuns(n, peer)) return false;
    if (n.role == CANDIDATE && n.heard[peer] != m.life) forgetVote(n, peer); // with its link
    if (!m.claimed) n.peerLife[peer] = m.life;
    return true;
}

// Returns the reply, if any.
Message deliver(State &s, const Message &m) {
    if (!hear(s, m)) return {};
    Node &n = s.node[m.to];
    int peer = seat(s, m.from), both = 7 & ~(1 << seat(s, m.to));
    bool isEcho = m.lifeHeard == n.life, isSuperseded = m.from == OTHER && n.knowsOfTenant && rule(SUPERSEDED);
    if (s.isNamesake && m.to == s.otherSeat && !n.sound && !m.knowsOfTenant) isEcho = false; // The peer must have stored its run number.
    if (!n.sound && !n.claimed && isEcho && (m.kind == ANSWER || m.kind == APPEND || m.kind == VOTE)) n.owed[peer] = m.pledge;
    if (m.kind == VOTE && !m.sound) n.owed[peer] = 0;
    switch (m.kind) {
    case HELLO: return message(s, ANSWER, m.to, m.from);
    case ANSWER:
        if (n.claimed && isEcho) recovered(n), n.ending = n.pledge != 0, SAY(", which goes on by its witness");
        else if (n.claimed) newLife(s, n);
        else if (!n.sound && isEcho && !isSuperseded) n.answered |= 1 << peer, promise(n, m.epoch);
        return {};
    case ASK:
        if (m.epoch <= n.promised || n.claimed) return {};
        promise(n, m.epoch);
        return message(s, VOTE, m.to, m.from);
    case VOTE:
        if (n.role != CANDIDATE || n.promised != m.epoch) return {};
        n.voters |= 1 << peer, n.heard[peer] = m.life, n.recounted = 0;
        if (beats(s, m.tip, n.best)) n.best = m.tip;
        if ((n.sound && (m.sound || (m.pledge && m.pledge == n.holds[peer]))) || (n.voters == both && !rule(RECOUNT))) win(s, m.to);
        return {};
    case RECOUNT_IT: return m.epoch == n.promised ? message(s, RECOUNTED, m.to, m.from) : Message{};
    case RECOUNTED:
        if (n.role == CANDIDATE && n.promised == m.epoch && n.voters == both && (n.recounted |= 1 << peer) == both) win(s, m.to);
        return {};
    case APPEND:
        if (m.epoch < n.promised) return {};
        promise(n, m.epoch);
        if (!has(s, n.tip, m.tip) || s.epochOf[n.tip] != m.epoch) n.tip = m.tip;
        if (!n.sound && !n.claimed && isEcho && stands(n, m.pledge)) {
            recovered(n), SAY(", " + name(s, m.to) + " has caught up by its pledge");
            if (rule(INHERIT)) setBound(s, m.to, peer, m.pledge), n.ending = 1;
        } else if (!n.sound && isEcho && n.answered == both && !isOwed(n)) recovered(n), SAY(", " + name(s, m.to) + " has caught up");
        if (n.sound) makeFinal(s, m.tip);
        return message(s, SYNCED, m.to, m.from);
    case SYNCED:
        if (n.role == PRIMARY && n.promised == m.epoch && m.sound) makeFinal(s, m.tip);
        return {};
    case OFFER:
        if (n.sound && !isSuperseded && !shuns(n, peer) && (n.promised >= m.epoch || !rule(CHECK_PROMISE)) && (!beats(s, m.tip, n.tip) || !rule(CHECK_JOURNAL)))
            n.holds[peer] = m.pledge, n.peerLife[peer] = m.life, SAY(", which holds it");
        return {};
    case END: {
        n.holds[peer] = 0;
        Message reply = message(s, RELEASED, m.to, m.from);
        return reply.pledge = m.pledge, reply;
    }
    case RELEASED:
        if (n.ending && n.pledge == m.pledge) setFree(n);
    }
    return {};
}

typedef function<void(State &)> Next;
void post(const State &s, const Message &m, const Next &next);
void arrive(const State &s, const Message &m, const Next &next) {
    size_t told = story.size();
    State t = s;
    Message reply = deliver(t, m);
    if (reply.kind && m.senderLives && !t.failed) post(t, reply, next);
    next(t); // no reply, or a lost one
    story.resize(told);
}
void post(const State &s, const Message &m, const Next &next) {
    if (fences(s, m.from, m.to) || (shuns(s.node[m.from], seat(s, m.to)) && !isOfPledges(m.kind))) return;
    size_t told = story.size();
    SAY(" " + name(s, m.from) + " -" + KINDS[m.kind] + "-> " + name(s, m.to));
    arrive(s, m, next);
    if (LATE && !s.late.kind && m.kind != RECOUNTED) { // An echo is of one round.
        State t = s;
        t.late = m, SAY(" (held up)"), next(t);
    }
    story.resize(told);
}

// Its links take nothing more to it, but what it sent may still arrive.
void endProcess(State &s, int i) {
    Node &n = s.node[i];
    bool hasWitness = n.sound || n.claimed;
    standDown(n), forgetRecovery(n), memset(n.holds, 0, 3);
    n.sound = n.isGiver = n.ending = n.tipThen = n.promisedThen = 0, n.claimed = hasWitness;
    if (!hasWitness) newLife(s, n);
    if (!rule(IN_WITNESS)) setFree(n);
    if (s.late.to == i) s.late = {};
    if (s.late.from == i) s.late.senderLives = 0;
}
void reboot(State &s, int i) { s.node[i].sound = s.node[i].claimed = 0, endProcess(s, i); }
void spoil(State &s, int i, int tip) {
    Node &n = s.node[i];
    reboot(s, i), n.tip = tip, n.promised = s.epochOf[tip], n.badDisk = 1, n.out = n.outHolder = 0;
    n.knowsOfTenant = s.other == FORMER_TENANT && s.otherSeat == i;
}

void giveSeatAway(State &s, int i) {
    s.node[OTHER] = s.node[i], s.other = FORMER_TENANT, s.otherSeat = i;
    if (s.late.kind && s.late.to == i) s.late.to = OTHER;
    if (s.late.kind && s.late.from == i) s.late.from = OTHER;
    spoil(s, i, 0);
}

// An engine that still recovers doesn't stop for its namesake. It takes a later run number, and the other is then the former.
void outrunNamesake(State &s, Node &) {
    swap(s.node[OTHER], s.node[s.otherSeat]), s.late = {};
    for (Node &each : s.node) each.knowsOfTenant = 0;
    Node &n = s.node[s.otherSeat];
    n.knowsOfTenant = n.badDisk = 1, n.answered = n.out = n.outHolder = 0, standDown(n);
    if (n.claimed) newLife(s, n);
}

// In one step the two go on from the better journal, and an empty folder in the third seat catches up.
void leaveOut(State &s, int i) {
    Node &one = s.node[(i + 1) % 3], &two = s.node[(i + 2) % 3];
    giveSeatAway(s, i), s.late = {};
    one.promised = 9 + (i + 1) % 3, one.tip = beats(s, two.tip, one.tip) ? two.tip : one.tip;
    append(s, one), makeFinal(s, one.tip);
    for (int each = 0; each < 3; each++) {
        Node &n = s.node[each];
        newLife(s, n), standDown(n), recovered(n), memset(n.holds, 0, 3);
        n.promised = one.promised, n.tip = one.tip, n.knowsOfTenant = 1;
    }
    for (int each = 0; each < 9; each++) s.node[each / 3].peerLife[each % 3] = s.node[each % 3].life;
}

void strike(const State &s, const Next &next) {
    size_t told = story.size();
    for (int i = 0; i < 3; i++) {
        auto fault = [&](const string &what, auto how) {
            State t = s;
            SAY(" " + name(s, i) + what), t.faults++, how(t), next(t), story.resize(told);
        };
        if (s.node[i].sound) fault("'s process restarts", [&](State &t) { endProcess(t, i); });
        fault(" reboots", [&](State &t) { reboot(t, i); });
        const Node &one = s.node[(i + 1) % 3], &two = s.node[(i + 2) % 3];
        if (one.badDisk || two.badDisk) continue;
        for (int tip = 0; tip <= s.entries; tip++)
            if (s.epochOf[tip] <= s.node[i].promised)
                fault(tracing ? " reboots on a disk that ends at entry " + to_string(tip) : "", [&](State &t) { spoil(t, i, tip); });
        if (MOVES && !s.other && s.node[i].sound)
            fault(" moves to an empty machine", [&](State &t) {
                endProcess(t, i), t.node[OTHER] = t.node[i], t.other = LEFT_MACHINE, t.otherSeat = i, spoil(t, i, 0);
            });
        if (s.other == LEFT_MACHINE && s.otherSeat == i)
            fault(" moves back, to its old disk and witness", [&](State &t) {
                endProcess(t, i), t.node[i] = t.node[OTHER], t.node[i].badDisk = 1, t.node[OTHER] = {}, t.other = USED;
            });
        if (TENANTS && !s.other) fault(" gets a new tenant, and the former runs on", [&](State &t) { giveSeatAway(t, i); });
        if (NAMESAKES && !s.other)
            fault(" starts on an empty machine, and runs on", [&](State &t) { t.isNamesake = 1, giveSeatAway(t, i); });
        if (OVERRIDES && !s.other && s.entries <= ENTRIES && ((!one.out && !two.out) || WRONG || !rule(RECALL)))
            fault(" is left out, and runs on", [&](State &t) { leaveOut(t, i); });
    }
}

void successors(const State &s, const Next &next) {
    size_t told = story.size();
    auto step = [&](int i, const char *what, auto how) {
        State t = s;
        SAY(" " + (i < 0 ? "a keeper" : name(s, i)) + what), how(t, t.node[max(i, 0)]), next(t), story.resize(told);
    };
    if (s.late.kind) {
        State t = s;
        t.late = {}, SAY(string(" the held-up ") + KINDS[s.late.kind] + " reaches " + name(s, s.late.to));
        arrive(t, s.late, next), story.resize(told);
    }
    for (int id = 1; id <= s.pledges; id++)
        if (!s.barred[id]) {
            step(-1, " restarts or stalls", [&](State &t, Node &) { t.barred[id] = 1; });
            if (ROAMS) step(-1, " starts on another machine, and runs on", [&](State &t, Node &) { t.hasMoved[id] = 1; });
        }
    if (s.isNamesake && !s.node[OTHER].sound && (s.node[(s.otherSeat + 1) % 3].knowsOfTenant || s.node[(s.otherSeat + 2) % 3].knowsOfTenant))
        step(OTHER, " takes a later run number than its namesake's", outrunNamesake);
    // The mend that was tried for a wrong word. A keeper that is cut off from every site takes no such step.
    if (HEEDS && s.other == FORMER_TENANT) step(-1, " hears of the new era from another site", [](State &t, Node &) { t.keepersKnow = 1; });
    for (int i = 0; i < running(s); i++) {
        const Node &n = s.node[i];
        int self = seat(s, i), epoch = n.promised + 1;
        while (epoch % 3 != self) epoch++;
        if (epoch <= 3 + EPOCHS && s.entries <= ENTRIES && !n.claimed)
            step(i, " stands", [&](State &, Node &c) { promise(c, epoch), c.role = CANDIDATE, c.best = c.tip; });
        if (n.role == PRIMARY && s.entries <= ENTRIES) step(i, " appends an entry", append);
        if (n.claimed) step(i, " gives up its claim", newLife);
        if (n.pledge && n.sound && !n.ending) step(i, " wants its pledge ended", [](State &, Node &g) { g.ending = 1; });
        bool mayBreak = !s.heir[n.pledge] || s.heir[n.pledge] == n.life || !rule(HEIR);
        if (n.pledge && (n.ending || n.claimed) && mayBreak)
            step(i, " has its pledge broken", [](State &t, Node &g) { t.barred[g.pledge] = 1, setFree(g); });
        if (n.ending && n.isGiver && s.hasMoved[n.pledge] && !rule(SAME_KEEPER))
            step(i, " takes its keeper's namesake for its end", [](State &, Node &g) { setFree(g); });
        if (n.out && (!n.pledge || !rule(BOUND_BREAK))) step(i, " recalls its pledge", [](State &t, Node &g) { t.barred[g.out] = 1, g.out = g.outHolder = 0; });
        if (n.out && s.hasMoved[n.out] && !rule(SAME_RECALLED))
            step(i, " has its keeper's namesake answer a recall", [](State &, Node &g) { g.out = g.outHolder = 0; });
        for (int to = 0; to < running(s); to++) {
            int peer = seat(s, to), owed = n.owed[peer];
            if (peer == self) continue;
            bool isBound = n.pledge && n.holder == peer;
            if (owed && !s.barred[owed] && !n.sealed && !(s.keepersKnow && !n.knowsOfTenant))
                step(i, " has a pledge sealed", [&](State &t, Node &r) {
                    t.heir[owed] = t.heir[owed] && t.heir[owed] != r.life && rule(SOLE_HEIR) ? SEVERAL_LIVES : r.life, r.sealed = owed;
                });
            if (to != OTHER && n.sound && s.pledges < PLEDGES && !n.pledge)
                step(i, " pledges", [&](State &t, Node &g) {
                    setBound(t, i, peer, ++t.pledges);
                    g.isGiver = 1, g.tipThen = g.tip, g.promisedThen = g.promised, SAY(" to " + name(s, to));
                });
            if (isBound && n.isGiver && !n.ending) post(s, message(s, OFFER, i, to), next);
            if ((isBound && n.ending) || owed) post(s, message(s, END, i, to), next);
            if (!n.sound) post(s, message(s, HELLO, i, to), next);
            if (n.role == CANDIDATE && !(n.voters >> peer & 1)) post(s, message(s, ASK, i, to), next);
            if (n.role == CANDIDATE && n.voters == (7 & ~(1 << self))) post(s, message(s, RECOUNT_IT, i, to), next);
            if (n.role == PRIMARY) post(s, message(s, APPEND, i, to), next);
        }
    }
    if (s.faults < FAULTS) strike(s, next);
}

void check(State &s) {
    for (int a = 0; a < running(s); a++)
        for (int b = 0; b < a; b++) {
            const Node &one = s.node[a], &two = s.node[b];
            bool apart = seat(s, a) == b || shuns(one, b) || shuns(two, seat(s, a)) || (a == OTHER && two.knowsOfTenant && heedsSuccessor(s));
            if (one.sound && two.sound && !apart && !has(s, one.tip, s.acked) && !has(s, two.tip, s.acked))
                fail(s, "two replicas that may pair both lack an ack");
        }
}

// Forgets what can no longer matter. States are told apart by this hash of the rest.
uint64_t hashOf(State &s) {
    for (Node &n : s.node) {
        if (n.sound && !n.pledge) n.out = n.outHolder = 0;
        if (n.role == CANDIDATE && s.entries > ENTRIES) standDown(n);
        for (int peer = 0; peer < 3; peer++) n.heard[peer] *= n.voters >> peer & 1;
    }
    uint64_t words[(sizeof s + 7) / 8] = {}, h = 0x243F6A8885A308D3;
    memcpy(words, &s, sizeof s);
    for (uint64_t w : words) {
        __uint128_t product = (__uint128_t)(h ^ w) * 0x9E3779B97F4A7C15;
        h = ((uint64_t)product ^ (uint64_t)(product >> 64)) + h * 5;
    }
    return h | 1;
}
struct Seen {
    vector<uint64_t> slots = vector<uint64_t>(1 << 16);
    size_t count = 0;
    bool put(uint64_t h) {
        size_t at = (h >> 8) & (slots.size() - 1);
        while (slots[at] && slots[at] != h) at = (at + 1) & (slots.size() - 1);
        return !slots[at] && (slots[at] = h);
    }
    bool add(uint64_t h) {
        if (!put(h)) return false;
        if (++count * 10 > slots.size() * 6) {
            vector<uint64_t> old(slots.size() * 2);
            old.swap(slots);
            for (uint64_t each : old) if (each) put(each);
        }
        return true;
    }
};

State first() { // North leads epoch 3, and all have its start record.
    State s = {};
    s.entries = s.acked = s.lives = 1, s.epochOf[1] = 3;
    for (int i = 0; i < 3; i++) {
        Node &n = s.node[i];
        n.promised = 3, n.tip = n.sound = n.life = 1, memset(n.peerLife, 1, 3);
    }
    s.node[0].role = PRIMARY;
    if (PLEDGED) setBound(s, 1, 0, s.pledges = s.node[0].holds[1] = 1), s.node[1].isGiver = s.node[1].tipThen = 1, s.node[1].promisedThen = 3;
    return s;
}

int tell(const vector<int> &path) {
    printf("FAILS in %zu steps: %s\n", path.size(), why);
    State s = first();
    tracing = true;
    for (int choice : path) {
        State from = s;
        int n = 0;
        successors(from, [&](State &t) { if (n++ == choice) s = t, hashOf(s), printf("   %s\n", story.c_str()); });
    }
    return 1;
}

int search() {
    struct Step { uint32_t from; uint16_t choice; } __attribute__((packed));
    vector<Step> steps = {{0, 0}};
    vector<State> level = {first()}, coming;
    Seen seen;
    seen.add(hashOf(level[0]));
    int depth = 0;
    for (size_t index = 0; !level.empty(); level.swap(coming), coming.clear(), depth++)
        for (const State &s : level) {
            int choice = 0;
            bool failed = false;
            successors(s, [&](State &t) {
                choice++;
                if (failed || !memcmp(&t, &s, sizeof s) || !seen.add(hashOf(t))) return;
                steps.push_back({(uint32_t)index, (uint16_t)(choice - 1)});
                if (!t.failed) check(t);
                failed = t.failed;
                coming.push_back(t);
            });
            if (failed) {
                vector<int> path;
                for (size_t at = steps.size() - 1; at; at = steps[at].from) path.insert(path.begin(), (int)steps[at].choice);
                return tell(path);
            }
            index++;
        }
    printf("holds in all %zu states, to depth %d\n", seen.count, depth);
    return 0;
}

int main(int count, char **words) {
    for (int i = 1; i < count; i++) {
        string word = words[i], key = word.substr(0, word.find('=')), value = word.substr(word.find('=') + 1);
        if (bounds.count(key)) bounds[key] = stoi(value);
        for (size_t r = 1; r < RULES.size(); r++) if (key == "without" && value == RULES[r]) removed = (Rule)r;
        if (!bounds.count(key) && removed == NONE) return fprintf(stderr, "unknown: %s\n", words[i]), 2;
        printf("%s ", words[i]);
    }
    FAULTS = bounds["faults"], PLEDGES = bounds["pledges"], LATE = bounds["late"], ENTRIES = bounds["entries"];
    EPOCHS = bounds["epochs"], MOVES = bounds["moves"], TENANTS = bounds["tenants"], NAMESAKES = bounds["namesakes"];
    OVERRIDES = bounds["overrides"], WRONG = bounds["wrong"], HEEDS = bounds["heeds"], ROAMS = bounds["roams"];
    PLEDGED = bounds["pledged"];
    if (ENTRIES > 6 || PLEDGES > 3) return fprintf(stderr, "at most entries=6 and pledges=3\n"), 2;
    return search();
}
