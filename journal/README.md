# Design decisions

Each page gives a problem, what was tried or only considered, and why the code is as it is. The manual is in [docs/](../docs/README.md).
[bugs/](bugs/README.md) has a page for each bug, by family: who found it, its cause, its fix and what that cost.

| page | decision |
| --- | --- |
| [prior-art](prior-art.md) | What other sequencers taught us, and why there is no consensus library or coordinator. |
| [replication](replication.md) | Offsets, one status message, recovery and the operator's override. |
| [takeover](takeover.md) | Losing a site in one round trip to West, a standby far behind, and three wrong answers around overrides. |
| [lagging-standby](lagging-standby.md) | Filling a standby that is far behind, and feeding it around a slow link. |
| [slow-links](slow-links.md) | Bytes are progress, and waits grow with the round trip. |
| [witness](witness.md) | Restarting a process while another site is away. |
| [pledges](pledges.md) | Rebooting, or changing a disk, while another site is away. |
| [seats](seats.md) | Keeping a replaced site out, whatever a venue file says. |
| [accepted-risks](accepted-risks.md) | Older events with one copy, overrides, and bad memory. |
| [slow-parts](slow-parts.md) | Elections on slow disks, and reaching an engine that was frozen. |
| [storage](storage.md) | The journal and checkpoints. |
| [format-6](format-6.md) | Feature levels, the room left for steps and order terms, and what version 3 of the protocol still gets. |
| [attempt-tags](attempt-tags.md) | Knowing whose attempt an event came of. |
| [commit-log](commit-log.md) | One write for all of a node's journals. |
| [disk-writes](disk-writes.md) | The disk's bytes, a sync's time, and a device for the journal. |
| [disk-stalls](disk-stalls.md) | What a sync waits behind, and which flows fill the disk. |
| [id-index](id-index.md) | Remembering every client ID, under a memory cap. |
| [lagging-ranges](lagging-ranges.md) | What the index may put off in a spike. |
| [rebuild](rebuild.md) | Restarts and rebuilds at any age, and what an aged venue measured. |
| [archive](archive.md) | Moving old events to slow storage, why the index is thinned and stays, and rebuilds that count before they have the history. |
| [order-book](order-book.md) | The books' structures. |
| [rulebook](rulebook.md) | Auctions, stops, quotes and risk limits as the reference book has them, and how their steps are numbered. |
| [market-engine](market-engine.md) | How the engine holds those rules at no cost to plain orders, and how a group became a list of steps. |
| [order-terms](order-terms.md) | How terms, quotes, cuts and busts reach new and released clients, and how they are checked. |
| [market-interfaces](market-interfaces.md) | How a firm's risk control survives a late copy, and how the text protocols tell of quotes, triggers and busts. |
| [true-prices](true-prices.md) | Candles after a bust, a missed close, and readers and tools that pass over nothing in silence. |
| [gateway](gateway.md) | Slow readers, and attempts in doubt. |
| [fences](fences.md) | Keeping a session's order across links, connections and resent mass cancels. |
| [fresh-queries](fresh-queries.md) | Queries that reflect every ack, with no lease and no primary. |
| [controls](controls.md) | Mass cancels, halts and limits as journal entries. |
| [directory](directory.md) | Firms, accounts, keys and listings as numbered changes, in place of copied files. |
| [http](http.md) | Requests and streams in JSON, over the gateway's core. |
| [fix](fix.md) | A FIX session that resumes in another site. |
| [revocable-reports](revocable-reports.md) | A FIX reject that is lost with its connection. |
| [absence](absence.md) | When a session with cancel-on-disconnect was last there. |
| [seen-guards](seen-guards.md) | A request for cancel-on-disconnect covers what it has seen. |
| [generations](generations.md) | Numbered connections, and presence, fences and disconnects at no cost for each session. |
| [one holder](one-holder.md) | One journaled number says who holds a session, in place of fences, ages and dates. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The spike and a crowd, timed against release 0.3.0. |
| [session-records](session-records.md) | Marks, names and last reports in the matched state, and what "from now" means. |
| [storms](storms.md) | Where the rejects after a site's loss come from, and shedding that fed itself. |
| [loss-in-a-storm](loss-in-a-storm.md) | Losing a site in a storm, among sweeps. |
| [ids-across-a-takeover](ids-across-a-takeover.md) | Backups that note the latest IDs, and why nodes have that off. |
| [site-return](site-return.md) | The parts of the ack gap, and why a site's return rejected orders. |
| [starvation](starvation.md) | Telling a sequencer that gets no core from a dead site. |
| [catch-up](catch-up.md) | How thousands of sessions that come back share their passes over the history. |
| [fix-cost](fix-cost.md) | What an action costs over FIX and WebSocket, and reading and writing in place. |
| [text-ports](text-ports.md) | FIX, WebSocket and HTTP under a crowd, and warm before they listen. |
| [deadlines](deadlines.md) | One deadline for each request, in place of a clock in each layer. |
| [reports-from-the-journal](reports-from-the-journal.md) | A report is the same for every reader: unknown orders, old events, withdrawn accounts and rejected reports. |
| [described-orders](described-orders.md) | Events that say all that a FIX report needs, and orders from before they did. |
| [order-names](order-names.md) | Lists of dated names, by which the primary chose an amendment's order until 0.4.0. |
| [chain-roots](chain-roots.md) | Which order an ID names: the journal, one root, and no clock. |
| [security](security.md) | Digests in the venue file, the loopback handshake, and shutting out a replaced machine. |
| [monitoring](monitoring.md) | Metrics that cost the order path nothing, and a console that outlives a site. |
| [inspection](inspection.md) | Reading a replica's folder from outside. |
| [machines](machines.md) | The event filter, what separate machines showed, and what bounds the largest venue. |
| [time-on-separate-machines](time-on-separate-machines.md) | Where an ack's time goes on separate machines, and what gives first as the load grows. |
| [order-path](order-path.md) | A sequencer and a matcher, cheap repeats, and what bounds the path now. |
| [many-shards](many-shards.md) | Matchers that share threads and follow the heat, and what a shard still costs. |
| [crews](crews.md) | Shards that share a thread and their connections, and what is left of the tail. |
| [engine-cost](engine-cost.md) | What an action costs the sequencer and the matcher, an order's 256 bytes, and large uncrosses. |
| [plain-matcher](plain-matcher.md) | The cache misses that rare features cost plain orders, and a repeat in one pass. |
| [cache-misses](cache-misses.md) | Mass quotes, sweeps, and loading a group's cache lines in tight loops. |
| [hot-shard](hot-shard.md) | Why the hot matcher and sequencer slowed in an overload, and what is left at 1.2 million a second. |
| [idle-cores](idle-cores.md) | A thread for feeds, where background work runs and writes, and what the machine allows. |
| [where-the-time-goes](where-the-time-goes.md) | The main job on one machine, phase by phase beside the limit, and the loads that it handles worst. |
| [idle-loops](idle-loops.md) | Idle threads that delayed acks, plans of cores, and polling. |
| [heap-growth](heap-growth.md) | Stalls from heaps that grew in a spike. |
| [heartbeats](heartbeats.md) | Idle sessions, the listing at a logon, and clients that all move at once. |
| [worker-pools](worker-pools.md) | A listener and workers for each protocol, and limits that don't grow with them. |
| [credit](credit.md) | One queue, in the gateway. |
| [pacing](pacing.md) | An overload that ends, and falls on its cause. |
| [noisy-firms](noisy-firms.md) | Shares by firm of a gateway's reading, replays and snapshots. |
| [overload](overload.md) | The first release's three flow controls, and the simpler rules that collapsed. |
| [late-orders](late-orders.md) | An expiry time for each order, and how long input has lain in a socket. |
| [barrier](barrier.md) | How a library ends its doubt after a move, and knows its own acks. |
| [program-names](program-names.md) | Telling two programs with equal tags apart, at no cost to a plain order. |
| [clients](clients.md) | Why the client libraries have no queue, and how a late order is proved. |
| [python-outbox](python-outbox.md) | One rule for the Python client's resends, and the random test that holds it. |
| [defences](defences.md) | What each scenario shows when its defence is taken out. |
| [latency](latency.md) | Where an ack's time goes. |
| [runtime](runtime.md) | The loop, the disk, and the least that an ack can cost. |
| [transport](transport.md) | Aeron and io_uring against epoll, acks from the primary, and a crowd of sessions. |
| [events](events.md) | Storing events against making them again from the journal. |
| [baseline](baseline.md) | The commit and figures that later versions are timed against. |
| [earlier-figures](earlier-figures.md) | Runs on 0.1.0 and before it, with their methods. |
| [clocks](clocks.md) | Starting reports at a position, timers that ignore the time of day, and dates that need two clocks. |
| [room](room.md) | Refusing before memory or disks run out, and each firm's share. |
| [contradictions](contradictions.md) | Where two pages of the manual disagreed, and which one the system keeps. |
| [caveats](caveats.md) | Where the manual promised less than was required, and what became of each place. |
| [the firms' manual](firms-manual.md) | How the firms' pages were made readable, and the gateway's details that they leave out. |
| [gateway-cost](gateway-cost.md) | Few sessions on one thread, a cheaper uplink, attempts in order, and plans of cores. |
| [plain-path](plain-path.md) | A ring of flat attempts, one word for rare states, and cache misses taken together. |
| [gateway-layers](gateway-layers.md) | One-way packages, a session as one word of rare states, and what ending the cycles cost in lines. |
| [crowd-tail](crowd-tail.md) | Where the tail of 10,000 sessions comes from, gaps between turns, and cores for a crowd. |
| [uplink](uplink.md) | One set of links, credit and events for all of a gateway's threads, and what its hops cost. Since removed. |
| [gateway-cores](gateway-cores.md) | Few threads for all protocols, each with its own links, and housekeeping from one tick. |
| [first-load](first-load.md) | A warm-up that goes by counts. |
| [cold-code](cold-code.md) | A shorter warm-up with a storm in it, and gateways that serve cold when no other does. |
| [long-turns](long-turns.md) | Which of the matcher's turns are long, and sending a sweep's fills as they are made. |
| [gateway-tail](gateway-tail.md) | Sweeps only for the links that they concern, a spare core for a lost site's crowd, and what 0.6.0's fixes cost. |
| [feed nodes](feed-nodes.md) | One log of the public feed for all of a node's threads, rounds of writes, and streams for people. |
| [simulator](simulator.md) | What the simulator watches, what it found, and the mutants. |
| [text-simulator](text-simulator.md) | How FIX, HTTP and WebSocket came into the simulator, and what that found. |
| [check](check.md) | Recording and checking what clients saw. |
| [audit](audit.md) | What clients are promised under faults, which outside check covers each promise, and what the checks found. |
| [reference-data](reference-data.md) | Why symbols, ticks and accounts are journaled, and who seeds them. |
| [trading-status](trading-status.md) | Halts on the feed without sequence numbers, and ending a day exactly once. |
| [firm-history](firm-history.md) | Starting at a time, one firm's stream, and the tables that answer its customers. |
| [clearing](clearing.md) | All firms' trades in one resumable stream, and telling it of a cut. |
| [recovery](recovery.md) | Going on from West alone: the gate for orders, and telling firms the cut. |
| [backups](backups.md) | Incremental backups: where two join, and how often the index is saved. |
| [rolling-upgrades](rolling-upgrades.md) | One number for formats and protocols, and the test with two builds. |
| [operator-commands](operator-commands.md) | What a failed command has done, and closing the venue without losing halts. |
| [earlier-finds](earlier-finds.md) | The earlier testers' scripts on 0.5.0, and a real 0.4.0 venue upgraded. |
| [fuzzing](fuzzing.md) | The fuzz targets and their findings. |
| [load-profiles](load-profiles.md) | Making generated flow as uneven as real flow. |
| [load-generator](load-generator.md) | Keeping the generator out of the latency. |
| [plain-sequencer](plain-sequencer.md) | Weighing only the books that need it, turns that cost what their news does, and the journal's bytes. |
| [stage-costs](stage-costs.md) | Each thread's cost, and where an ack's time goes. |
| [costs](costs.md) | Comparing two builds on one core of a busy machine, and finding garbage on an order's path. |
| [link-relay](link-relay.md) | Delay and partitions between local processes. |
| [test-bed](test-bed.md) | Twelve processes on two cores. |
| [ci](ci.md) | Running the tests side by side, and two that failed by chance. |
