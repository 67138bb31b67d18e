package halyard.runtime;

import halyard.runtime.Roster.Callee;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a process proves itself with, and whom it believes; see docs/security.md. Members of the venue always shake
 * hands by mutual TLS. All traffic is encrypted unless its listener is on loopback. Safe from any thread.
 */
public final class Security {
    private static final Roster NOBODY = new Roster(Map.of(), Map.of());
    private static final boolean ALWAYS = "always".equals(System.getProperty("halyard.tls"));

    /** It can listen only on loopback, where it asks for nothing. Elsewhere it trusts what the JDK trusts. */
    public static final Security NONE = new Security(null, List.of(), new AtomicReference<>(NOBODY), false, false);

    private final @Nullable Identity identity;
    private final List<X509Certificate> authorities;
    private final boolean alwaysEncryptsMembers;
    private final boolean alwaysEncryptsClients;
    private final TlsContexts contexts;
    private final AtomicReference<Roster> roster;

    private Security(
            @Nullable Identity identity,
            List<X509Certificate> authorities,
            AtomicReference<Roster> roster,
            boolean alwaysEncryptsMembers,
            boolean alwaysEncryptsClients) {
        this.identity = identity;
        this.authorities = authorities;
        this.roster = roster;
        this.alwaysEncryptsMembers = alwaysEncryptsMembers;
        this.alwaysEncryptsClients = alwaysEncryptsClients;
        contexts = new TlsContexts(
                identity, authorities, digest -> !roster().rolesOf(digest).isEmpty());
    }

    /** A node or an operator. */
    public static Security ofMember(Identity identity, Roster roster) {
        return new Security(identity, List.of(identity.authority()), new AtomicReference<>(roster), ALWAYS, ALWAYS)
                .prepared();
    }

    /** A client, which believes a gateway whose certificate names its host and comes from an authority in the file. */
    public static Security ofClient(Path authorityFile) {
        try {
            String pem = Files.readString(authorityFile, StandardCharsets.ISO_8859_1);
            return new Security(null, Pem.certificates(pem), new AtomicReference<>(NOBODY), ALWAYS, ALWAYS);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the venue's certificate", e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(authorityFile + ": " + e.getMessage(), e);
        }
    }

    /** The same, with no exception for loopback. Both ends must agree. For tests, as is -Dhalyard.tls=always. */
    public Security encryptingLoopback() {
        return new Security(identity, authorities, roster, true, true);
    }

    /** For a throwaway venue on loopback in which this member plays every part, over links like its real ones. */
    public Security forRehearsal() {
        if (identity == null) {
            return NONE;
        }
        boolean encrypts = roster().callees().values().stream().anyMatch(this::encrypts);
        var alone = new Roster(Map.of(identity.digest(), Set.of(Role.values())), Map.of());
        return new Security(identity, authorities, new AtomicReference<>(alone), encrypts, false).prepared();
    }

    /** At its next turn, each loop closes its links to those who are no longer listed. */
    public void update(Roster next) {
        roster.set(next);
    }

    /** When clients stop believing this member. Other members never do. */
    public Optional<Instant> certificateExpiry() {
        return Optional.ofNullable(identity)
                .map(own -> own.chain().get(0).getNotAfter().toInstant());
    }

    boolean isMember() {
        return identity != null;
    }

    Roster roster() {
        return Objects.requireNonNull(roster.get());
    }

    TlsContexts contexts() {
        return contexts;
    }

    /** At an address that no node has, only a holder of these same credentials is believed. */
    Callee calleeAt(Address dialled) {
        Callee listed = roster().callees().get(dialled);
        return listed != null
                ? listed
                : new Callee(dialled, identity == null ? "" : identity.digest(), dialled.isLoopback());
    }

    boolean encrypts(Callee callee) {
        return alwaysEncryptsMembers || !callee.listensOnLoopback();
    }

    boolean encryptsMembersAt(Address listener) {
        return alwaysEncryptsMembers || !listener.isLoopback();
    }

    boolean encryptsClientsAt(Address listener) {
        return alwaysEncryptsClients || !listener.isLoopback();
    }

    private Security prepared() {
        contexts.rehearse();
        return this;
    }
}
