package io.foldlake.benchmarks.floors;

import io.foldlake.rpc.TransportTls;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.CertificateException;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS providers, with the protocol of Foldlake's nodes and a self-signed certificate. */
enum Encryption {
  PLAIN,
  JDK,
  BORINGSSL;

  static final String HOST = "localhost";

  /** Returns null for {@link #PLAIN}. {@code configure} is applied to both ends. */
  @SuppressWarnings("deprecation") // Its replacement is in another Netty module.
  @Nullable TransportTls createContexts(UnaryOperator<SslContextBuilder> configure)
      throws CertificateException, SSLException {
    if (this == PLAIN) {
      return null;
    }
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate(HOST);
    certificate.delete();
    return new TransportTls(
        buildContext(
            configure.apply(SslContextBuilder.forServer(certificate.key(), certificate.cert()))),
        buildContext(
            configure.apply(SslContextBuilder.forClient().trustManager(certificate.cert()))));
  }

  private SslContext buildContext(SslContextBuilder builder) throws SSLException {
    return builder
        .sslProvider(this == JDK ? SslProvider.JDK : SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }
}
