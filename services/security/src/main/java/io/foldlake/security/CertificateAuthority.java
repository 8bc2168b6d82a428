package io.foldlake.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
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
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Signs X.509 certificates with ECDSA on the curve P-256. */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Certificates are valid from this long ago, for machines whose clocks are behind. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  /** A certificate and its PKCS #8 private key. */
  record PemPair(String certificate, String privateKey) {
    @Override
    public String toString() {
      return certificate;
    }
  }

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  CertificateAuthority(X509Certificate certificate, String privateKeyPem) throws IOException {
    this.certificate = certificate;
    try (var parser = new PEMParser(new StringReader(privateKeyPem))) {
      if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
        throw new IllegalArgumentException("the private key is not unencrypted PKCS #8 in PEM");
      }
      privateKey = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
    }
  }

  static PemPair createAuthority() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    // A unique name keeps the authorities of several clusters apart in one trust store.
    var name = new X500Principal("CN=Foldlake cluster authority " + TokenKey.generateTokenId());
    return signCertificate(
        createBuilder(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        keys.getPrivate(),
        keys);
  }

  /** Issues the certificate of a node, which is both a server and a client of other nodes. */
  PemPair issueCertificate(List<String> hosts) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    return signCertificate(
        createBuilder(
                certificate.getSubjectX500Principal(), new X500Principal("CN=Foldlake node"), keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(
                    hosts.stream()
                        .map(CertificateAuthority::encodeHost)
                        .toArray(GeneralName[]::new))),
        privateKey,
        keys);
  }

  private static GeneralName encodeHost(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
        ? new GeneralName(GeneralName.iPAddress, host.replaceAll("[\\[\\]]", ""))
        : new GeneralName(GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, KeyPair subjectKeys)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKeys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKeys.getPublic()));
  }

  private static PemPair signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair subjectKeys)
      throws IOException, GeneralSecurityException {
    try {
      return new PemPair(
          formatPem(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))),
          formatPem(new JcaPKCS8Generator(subjectKeys.getPrivate(), null)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String formatPem(Object content) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
