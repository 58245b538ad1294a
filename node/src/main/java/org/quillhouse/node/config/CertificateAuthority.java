package org.quillhouse.node.config;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/// A cluster's own certificate authority, which signs its nodes' certificates. Its key stays in the
/// cluster's folder: no node needs it.
final class CertificateAuthority {
  static final Duration LIFETIME = Duration.ofDays(3650);

  /// So that a machine whose clock is behind still accepts a new certificate.
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final String NAME_PREFIX = "CN=Quillhouse ";

  /// Both as PEM.
  record Issued(String certificate, String key) {}

  private final X500Principal name;
  private final PublicKey publicKey;
  private final PrivateKey key;

  private CertificateAuthority(X500Principal name, PublicKey publicKey, PrivateKey key) {
    this.name = name;
    this.publicKey = publicKey;
    this.key = key;
  }

  static Issued found(String clusterId) {
    try {
      KeyPair keys = newKeys();
      var name = new X500Principal(NAME_PREFIX + clusterId);
      var authority = new CertificateAuthority(name, keys.getPublic(), keys.getPrivate());
      return authority.sign(
          authority
              .draft(name, keys.getPublic(), LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign)),
          keys);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new SetupException("cannot make the cluster's certificate", e);
    }
  }

  /// The authority in `certificateFile` that can sign with `keyFile`. Empty if there is none
  /// because the agency has put its own in place of the one from [#found].
  static Optional<CertificateAuthority> read(Path certificateFile, Path keyFile) {
    SetupException lostKey = null;
    for (X509Certificate certificate : Pem.certificates(certificateFile)) {
      X500Principal name = certificate.getSubjectX500Principal();
      try {
        if (Pem.keyOf(certificate, keyFile) instanceof ECPrivateKey key) {
          return Optional.of(new CertificateAuthority(name, certificate.getPublicKey(), key));
        }
      } catch (SetupException e) {
        if (name.getName().matches(NAME_PREFIX + "[0-9a-f-]{36}")) {
          lostKey = e;
        }
      }
    }
    if (lostKey != null) {
      throw lostKey;
    }
    return Optional.empty();
  }

  Issued issue(String node, NodeAddress address, Duration lifetime) {
    // HAProxy's `verifyhost` looks only at DNS names, so an address is given as one too.
    GeneralName[] names =
        Stream.of(GeneralName.iPAddress, GeneralName.dNSName)
            .skip(address.literal().isPresent() ? 0 : 1)
            .map(kind -> new GeneralName(kind, address.host()))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = newKeys();
      // A common name has room for 64 characters, and nothing checks it.
      var subject = new X500Principal("CN=" + node.substring(0, Math.min(64, node.length())));
      return sign(
          draft(subject, keys.getPublic(), lifetime)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)),
          keys);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new SetupException("cannot make a certificate for " + node, e);
    }
  }

  private X509v3CertificateBuilder draft(
      X500Principal subject, PublicKey subjectKey, Duration lifetime)
      throws GeneralSecurityException, IOException {
    var ids = new JcaX509ExtensionUtils();
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            name,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(publicKey));
  }

  private Issued sign(X509v3CertificateBuilder draft, KeyPair keys)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return new Issued(
        Pem.spell("CERTIFICATE", draft.build(signer).getEncoded()),
        Pem.spell("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
