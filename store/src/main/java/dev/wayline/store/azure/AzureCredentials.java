package dev.wayline.store.azure;

import static com.google.common.base.Preconditions.checkArgument;

import com.azure.core.credential.AccessToken;
import com.azure.storage.common.StorageSharedKeyCredential;
import com.google.common.io.BaseEncoding;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.util.Map;

/** A storage account's key or an access token. Neither appears in {@code toString}. */
public sealed interface AzureCredentials {
  /**
   * Returns the {@code Authorization} header of a request for {@code target}, its path and query.
   */
  String createAuthorization(String method, String target, Map<String, String> headers);

  /** Signs each request with the account's key. */
  record SharedKey(StorageSharedKeyCredential credential) implements AzureCredentials {
    public SharedKey(String account, String key) {
      this(new StorageSharedKeyCredential(account, key));
      checkArgument(BaseEncoding.base64().canDecode(key), "AZURE_STORAGE_KEY is not valid Base64");
    }

    @Override
    public String createAuthorization(String method, String target, Map<String, String> headers) {
      try {
        // The signature covers neither the scheme nor the host.
        URL url = URI.create("https://store" + target).toURL();
        return credential.generateAuthorizationHeader(url, method, headers);
      } catch (MalformedURLException e) {
        throw new IllegalArgumentException("invalid request target " + target, e);
      }
    }
  }

  /** Sends a token of Microsoft Entra ID with each request. */
  record BearerToken(AccessToken token) implements AzureCredentials {
    @Override
    public String createAuthorization(String method, String target, Map<String, String> headers) {
      return "Bearer " + token.getToken();
    }
  }
}
