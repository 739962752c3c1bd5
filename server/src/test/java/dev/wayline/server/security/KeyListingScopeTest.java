package dev.wayline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Request;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyListingScopeTest {
  private static final Principal CALLER =
      new Principal("caller", Rights.READ, List.of("t/b/", "x/", "t/a/1", "t/a/"), List.of());

  @ParameterizedTest
  @CsvSource({
    "'', '', t/a/, t/b/",
    "'', t/a/9, t/a/, t/b/",
    "'', t/b/, t/b/, x/",
    "'', u, x/, ''",
    "'', z, x/, ''",
    "t/, t/b/, t/b/, ''",
    "t/a/7, '', t/a/7, ''"
  })
  void listingVisitsTheCallersPrefixesInOrder(
      String prefix, String pageToken, String expectedPrefix, String expectedNextToken)
      throws RefusedException {
    var listing = ListKeysRequest.newBuilder().setPrefix(prefix).setPageToken(pageToken).build();
    Request narrowed =
        KeyListingScope.narrowRequest(CALLER, Request.newBuilder().setListKeys(listing).build());
    ListKeysResponse lastPage =
        KeyListingScope.continueListing(CALLER, listing, ListKeysResponse.getDefaultInstance());

    assertThat(narrowed.getListKeys().getPrefix()).isEqualTo(expectedPrefix);
    assertThat(lastPage.getNextPageToken()).isEqualTo(expectedNextToken);
  }
}
