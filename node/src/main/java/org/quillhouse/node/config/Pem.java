package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/// Reads and writes certificates and keys as PEM, and says in one line what is wrong with them.
public final class Pem {
  private static final Pattern KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

  private Pem() {}

  /// The key of `certificate`, which must be valid now.
  public static PrivateKey currentKeyOf(X509Certificate certificate, TlsFiles files) {
    PrivateKey key = keyOf(certificate, files.key());
    try {
      certificate.checkValidity();
      return key;
    } catch (GeneralSecurityException e) {
      throw new SetupException("cannot use the certificate in " + files.certificate(), e);
    }
  }

  /// For a client that has no certificate of its own.
  public static SSLContext trusting(Path ca) {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, trustIn(ca), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new SetupException("cannot use the certificate in " + ca, e);
    }
  }

  /// When a chain stops being valid: when one of its certificates expires, or the last of the
  /// trusted ones that have its issuer's name.
  public static Instant expiryOf(List<X509Certificate> chain, List<X509Certificate> trusted) {
    Optional<Instant> ofAuthority =
        trusted.stream()
            .filter(
                it -> it.getSubjectX500Principal().equals(chain.getLast().getIssuerX500Principal()))
            .map(it -> it.getNotAfter().toInstant())
            .max(Instant::compareTo);
    return Stream.concat(
            chain.stream().map(it -> it.getNotAfter().toInstant()), ofAuthority.stream())
        .min(Instant::compareTo)
        .orElseThrow();
  }

  /// At least one.
  public static List<X509Certificate> certificates(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      var found = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (found.isEmpty()) {
        throw new SetupException(file + " holds no certificate");
      }
      return found.stream().map(X509Certificate.class::cast).toList();
    } catch (GeneralSecurityException | IOException e) {
      throw new SetupException("cannot read a certificate from " + file, e);
    }
  }

  static PrivateKey keyOf(X509Certificate certificate, Path file) {
    try {
      Matcher found = KEY.matcher(Files.readString(file, ISO_8859_1));
      if (!found.find()) {
        throw new SetupException(
            file + " holds no PKCS #8 key without a password; `openssl pkey` can write one");
      }
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(found.group(1)));
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(encoded);
      if (!belongs(key, certificate)) {
        throw new SetupException(file + " is not the key of its certificate");
      }
      return key;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new SetupException("cannot read its certificate's key from " + file, e);
    }
  }

  static String spell(String kind, byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + kind + "-----\n" + lines + "\n-----END " + kind + "-----\n";
  }

  private static boolean belongs(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }

  private static TrustManager[] trustIn(Path ca) throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate certificate : certificates(ca)) {
      store.setCertificateEntry("ca-" + store.size(), certificate);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    return trust.getTrustManagers();
  }
}
