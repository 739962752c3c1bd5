package dev.wayline.client;

import dev.wayline.api.CredentialFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/** Loads a client certificate. It extends {@link SslContext} only for its protected PEM readers. */
abstract class ClientIdentity extends SslContext {
  private ClientIdentity() {}

  /**
   * Refuses the key of another certificate, as between the two writes of a rotation. The TLS
   * library would accept it, and fail every handshake.
   */
  static void loadIdentity(SslContextBuilder tls, Path certificateFile, Path keyFile)
      throws IOException {
    try {
      X509Certificate[] chain = toX509Certificates(CredentialFiles.readPem(certificateFile));
      PrivateKey key = toPrivateKey(CredentialFiles.readPem(keyFile), /* keyPassword= */ null);
      if (!isKeyPair(chain[0].getPublicKey(), key)) {
        throw new IOException(keyFile + " is not the key of " + certificateFile);
      }
      tls.keyManager(key, chain);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s and %s are not a certificate and its key: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (privateKey.getAlgorithm()) {
              case "RSA", "DSA" -> "SHA256with" + privateKey.getAlgorithm();
              case "EC", "ECDSA" -> "SHA256withECDSA";
              default -> privateKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signed);
  }
}
