package halyard.runtime;

import halyard.runtime.Roster.Callee;
import halyard.runtime.TlsContexts.End;
import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Applies a loop's {@link Security} to each connection that it accepts or dials. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
final class Doorkeeper {
    /**
     * What a port allows those who have not finished the handshake. A handshake takes some of the loop's time, so members
     * are let in one by one, and the loop's own work goes on in between. A loop that listens for clients has no such work.
     */
    private record Limits(int strangers, long acceptGapNs) {}

    private static final Limits FOR_MEMBERS = new Limits(256, 1_000_000);
    private static final Limits FOR_CLIENTS = new Limits(4096, 0);
    private static final Set<Role> EVERY_ROLE = Set.of(Role.values());
    private static final long NOTICE_GAP_NS = TimeUnit.SECONDS.toNanos(5);

    /** A link to a member, and whether the roster still allows it. */
    private record Admitted(NettyLink link, BooleanSupplier isStillAllowed) {}

    private final NettyLoop loop;
    private final Sockets sockets;
    private final HandshakePace pace;
    private final Map<Channel, Admitted> admitted = new HashMap<>();
    private Security security = Security.NONE;
    private Roster reviewed = security.roster();
    private Consumer<String> notices;
    private long nextNoticeNs;

    Doorkeeper(NettyLoop loop, Sockets sockets) {
        this.loop = loop;
        this.sockets = sockets;
        pace = new HandshakePace(loop);
        notices = loop::log;
    }

    Security security() {
        return security;
    }

    void use(Security chosen, Consumer<String> onNotice) {
        security = chosen;
        notices = onNotice;
    }

    void listenForMembers(Address address, Function<SocketChannel, NettyLink> newLink) {
        if (!security.isMember()) {
            listenForClients(address, channel -> newLink.apply(channel).setRoles(EVERY_ROLE));
            return;
        }
        var port = new Port(address, End.MEMBER_LISTENING, FOR_MEMBERS, security.encryptsMembersAt(address));
        port.listen((channel, session) -> {
            String digest = digestOfPeer(session);
            Set<Role> roles = review().rolesOf(digest);
            if (!roles.isEmpty()) {
                NettyLink link = newLink.apply(channel);
                link.setMemberName(reviewed.namesByDigest().getOrDefault(digest, ""));
                admit(channel, link, roles, () -> reviewed.rolesOf(digest).equals(roles));
            }
            return !roles.isEmpty();
        });
    }

    void listenForClients(Address address, Consumer<SocketChannel> setUp) {
        if (!security.encryptsClientsAt(address)) {
            sockets.listen(address, setUp);
        } else if (!security.isMember()) {
            throw new IllegalStateException("cannot listen on " + address + " without the venue's credentials");
        } else {
            new Port(address, End.SERVING_CLIENTS, FOR_CLIENTS, true).listen((channel, session) -> {
                loop.guard(() -> setUp.accept(channel));
                return true;
            });
        }
    }

    /** A member's links go to other members, and anyone else's to gateways. */
    void dial(Address address, NettyLink link) {
        if (!security.isMember()) {
            dialAsClient(address, link::attach, link::end);
            return;
        }
        Callee callee = security.calleeAt(address);
        BooleanSupplier isCurrent = () -> security.calleeAt(address).equals(callee);
        Consumer<SocketChannel> setUp = channel -> {
            Predicate<SSLSession> check = session -> {
                Set<Role> roles = review().rolesOf(callee.digest());
                boolean expected = digestOfPeer(session).equals(callee.digest()) && isCurrent.getAsBoolean();
                if (expected) {
                    admit(channel, link, roles, isCurrent);
                }
                return expected;
            };
            SslHandler tls =
                    NativeTls.around(security.contexts().of(End.MEMBER_DIALLING).newEngine(channel.alloc()));
            Handshake.begin(channel, tls, security.encrypts(callee), check, distrust(callee.address()));
            link.attach(channel);
        };
        sockets.dial(callee.address(), setUp, link::end);
    }

    void dialAsClient(Address address, Consumer<SocketChannel> setUp, Runnable onFailure) {
        Consumer<SocketChannel> secured = channel -> {
            SslHandler tls = NativeTls.around(
                    security.contexts().of(End.CLIENT).newEngine(channel.alloc(), address.bareHost(), address.port()));
            channel.pipeline().addLast(pace.inFrontOf(tls));
            Handshake.begin(channel, tls, true, session -> true, distrust(address));
            setUp.accept(channel);
        };
        sockets.dial(address, security.encryptsClientsAt(address) ? secured : setUp, onFailure);
    }

    /**
     * Closes the links that a new roster no longer allows. It also runs before any link is admitted, so this loop never
     * hears a replaced machine after it has heard the replacement.
     */
    @SuppressWarnings("ReferenceEquality") // It runs in every turn.
    Roster review() {
        Roster current = security.roster();
        if (current != reviewed) {
            reviewed = current;
            for (Admitted each : List.copyOf(admitted.values())) {
                if (!each.isStillAllowed.getAsBoolean()) {
                    each.link.close();
                }
            }
        }
        return current;
    }

    private void admit(SocketChannel channel, NettyLink link, Set<Role> roles, BooleanSupplier isStillAllowed) {
        link.setRoles(roles);
        admitted.put(channel, new Admitted(link, isStillAllowed));
        channel.closeFuture().addListener(closed -> admitted.remove(channel));
    }

    private Consumer<String> distrust(Address address) {
        return reason -> notice("no secure connection to " + address + ": " + reason);
    }

    void notice(String line) {
        if (loop.nanoTime() >= nextNoticeNs) {
            nextNoticeNs = loop.nanoTime() + NOTICE_GAP_NS;
            loop.guard(() -> notices.accept(line));
        }
    }

    private static String digestOfPeer(SSLSession session) {
        try {
            return Identity.digestOf(session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return "";
        }
    }

    /** One listener, and the connections that are shaking hands on it, oldest first. */
    private final class Port {
        private final Address address;
        private final SslContext context;
        private final Limits limits;
        private final boolean encrypts;
        private final Set<Channel> strangers = new LinkedHashSet<>();

        Port(Address address, End end, Limits limits, boolean encrypts) {
            this.address = address;
            this.limits = limits;
            this.encrypts = encrypts;
            context = security.contexts().of(end);
        }

        void listen(BiPredicate<SocketChannel, SSLSession> admit) {
            sockets.listen(address, true, limits.acceptGapNs, channel -> {
                if (strangers.size() >= limits.strangers) {
                    // The oldest gives way, so that idle connections can't lock others out.
                    Channel oldest = strangers.iterator().next();
                    strangers.remove(oldest);
                    Sockets.abort(oldest);
                }
                strangers.add(channel);
                // By the time that it closes, it may be on another loop.
                channel.closeFuture().addListener(closed -> loop.execute(() -> strangers.remove(channel)));
                String caller = String.valueOf(channel.remoteAddress());
                Handshake.begin(
                        channel,
                        NativeTls.around(context.newEngine(channel.alloc())),
                        encrypts,
                        session -> strangers.remove(channel) && admit.test(channel, session),
                        reason -> notice("refuses " + caller + " on " + address + ": " + reason));
            });
        }
    }
}
