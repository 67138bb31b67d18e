package halyard.venue;

import halyard.runtime.Address;
import halyard.runtime.Identity;
import halyard.runtime.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The venue's own certificate authority. Clients trust it; members go by the digests in the venue file. */
public final class Authority {
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    private static final Duration MEMBER_LIFE = Duration.ofDays(10 * 365);
    /** Apple's clients refuse a server's certificate that is valid for over 825 days, whoever has signed it. */
    private static final Duration GATEWAY_LIFE = Duration.ofDays(820);

    private static final Duration CLOCK_SLACK = Duration.ofDays(1);
    private static final int SERIAL_BITS = 127;

    private final VenueFolder folder;
    private final Identity identity;

    private Authority(VenueFolder folder, Identity identity) {
        this.folder = folder;
        this.identity = identity;
    }

    /**
     * Makes new credentials for nodes or operators, and lists them in the venue file in place of any old ones. For a
     * venue that has none yet, it makes the authority too.
     */
    public static void renew(Path venueFile, List<String> members) {
        VenueEdit.apply(venueFile, edit -> renew(edit, VenueFolder.beside(venueFile), members));
    }

    static void renew(VenueEdit edit, VenueFolder folder, List<String> members) {
        Venue venue = edit.venue();
        members.forEach(member -> requireMember(venue, member));
        boolean isFirst = venue.credentials().isEmpty() && !Files.exists(folder.authorityKey());
        Authority authority = isFirst ? create(folder, venue.id()) : open(folder);
        members.forEach(member -> edit.guardSecret(folder.credentialsOf(member)));
        authority.issue(venue, members, edit::listCredentials);
    }

    /** The nodes that the venue file lists no credentials for, and the operator if it lists none. */
    public static List<String> lacking(Venue venue) {
        Map<String, String> listed = venue.credentials().digests();
        List<String> members = new ArrayList<>(venue.nodeNames());
        members.removeIf(name -> listed.containsKey(name.toLowerCase(Locale.ROOT)));
        if (listed.keySet().stream().noneMatch(Credentials::isOperator)) {
            members.add(Credentials.OPERATOR);
        }
        return members;
    }

    static Authority create(VenueFolder folder, long venueId) {
        var name = new X500Principal("CN=Halyard venue " + HexFormat.of().toHexDigits(venueId));
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(name, name, keys, OWN_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            var identity = new Identity(keys.getPrivate(), List.of(sign(draft, keys.getPrivate())));
            VenueFolder.writePublic(folder.authorityCertificate(), Pem.of(identity.chain()));
            VenueFolder.writeSecret(folder.authorityKey(), identity.toPem());
            return new Authority(folder, identity);
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("can't make the venue's authority", e);
        }
    }

    /** Writes each member's file, and returns their digests by name in lower case. */
    Map<String, String> issue(Venue venue, List<String> members) {
        Map<String, String> digests = new HashMap<>();
        issue(venue, members, digests::put);
        return digests;
    }

    private void issue(Venue venue, List<String> members, BiConsumer<String, String> lister) {
        Map<String, String> texts = new HashMap<>();
        for (String member : members) {
            List<Address> addresses = Credentials.addressesOf(venue, member);
            boolean isGateway =
                    venue.clientNodes().stream().anyMatch(node -> node.name().equals(member));
            Identity made = certify(member, addresses, isGateway ? GATEWAY_LIFE : MEMBER_LIFE);
            lister.accept(member.toLowerCase(Locale.ROOT), made.digest());
            texts.put(member, Credentials.heading(member, addresses) + "\n" + made.toPem());
        }
        // Only now, so that credentials that can't be listed replace none that work.
        texts.forEach((member, text) -> VenueFolder.writeSecret(folder.credentialsOf(member), text));
    }

    private static Authority open(VenueFolder folder) {
        Path file = folder.authorityKey();
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(file + " is missing; run this in the folder that 'halyard init' made");
        }
        return new Authority(folder, Identity.parse(VenueFolder.readSecret(file)));
    }

    private static void requireMember(Venue venue, String name) {
        boolean isOperator = Credentials.isOperator(name) && name.matches("[a-z0-9._-]{1,64}");
        if (!isOperator && !venue.nodeNames().contains(name)) {
            throw new IllegalArgumentException("there is no node named '" + name + "'; there are "
                    + String.join(", ", venue.nodeNames()) + ", and an operator is 'operator' or 'operator-name'");
        }
    }

    private Identity certify(String member, List<Address> addresses, Duration life) {
        X509Certificate own = identity.authority();
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(
                            own.getSubjectX500Principal(), new X500Principal("CN=" + member), keys, life)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey()));
            // Without a host, a client would take the member's name for one.
            KeyPurposeId[] purposes = addresses.isEmpty()
                    ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
                    : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
            draft.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
            if (!addresses.isEmpty()) {
                draft.addExtension(Extension.subjectAlternativeName, false, hostsOf(addresses));
            }
            return new Identity(keys.getPrivate(), List.of(sign(draft, identity.key()), own));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("can't make credentials for " + member, e);
        }
    }

    private static GeneralNames hostsOf(List<Address> addresses) {
        return new GeneralNames(addresses.stream()
                .map(Address::bareHost)
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SLACK)),
                        Date.from(now.plus(life)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
