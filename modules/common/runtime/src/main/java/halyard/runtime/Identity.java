package halyard.runtime;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;

/** A private key and its certificates: its own first, and the venue's authority last. */
public record Identity(PrivateKey key, List<X509Certificate> chain) {
    /** Throws {@link IllegalArgumentException} unless the text holds one key and its certificates. */
    public static Identity parse(String pem) {
        List<byte[]> keys = Pem.blocks(pem, Pem.PRIVATE_KEY);
        if (keys.size() != 1) {
            throw new IllegalArgumentException("it must hold one private key");
        }
        try {
            return new Identity(
                    KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keys.get(0))),
                    Pem.certificates(pem));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("its private key is damaged", e);
        }
    }

    public String toPem() {
        return Pem.block(Pem.PRIVATE_KEY, key.getEncoded()) + Pem.of(chain);
    }

    public String digest() {
        return digestOf(chain.get(0));
    }

    public X509Certificate authority() {
        return chain.get(chain.size() - 1);
    }

    /** Leaves the key out. */
    @Override
    public String toString() {
        return chain.get(0).getSubjectX500Principal().getName();
    }

    static String digestOf(Certificate certificate) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
