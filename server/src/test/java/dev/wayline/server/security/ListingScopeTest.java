package dev.wayline.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingScopeTest {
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
        ListingScope.narrowRequest(CALLER, Request.newBuilder().setListKeys(listing).build());
    ListKeysResponse lastPage =
        ListingScope.continueListing(
                CALLER,
                Request.newBuilder().setListKeys(listing).build(),
                Response.newBuilder().setListKeys(ListKeysResponse.getDefaultInstance()).build())
            .getListKeys();

    assertThat(narrowed.getListKeys().getPrefix()).isEqualTo(expectedPrefix);
    assertThat(lastPage.getNextPageToken()).isEqualTo(expectedNextToken);
  }

  @Test
  void groupListingVisitsTheQueuePrefixes() throws RefusedException {
    var caller = new Principal("caller", Rights.READ, List.of(""), List.of("b/", "a/"));
    Request request = Request.newBuilder().setListGroups(ListGroupsRequest.newBuilder()).build();
    Response page = Response.newBuilder().setListGroups(ListGroupsResponse.newBuilder()).build();
    Request foreign =
        Request.newBuilder().setListGroups(ListGroupsRequest.newBuilder().setPrefix("c/")).build();

    assertThat(ListingScope.narrowRequest(caller, request).getListGroups().getPrefix())
        .isEqualTo("a/");
    assertThat(
            ListingScope.continueListing(caller, request, page).getListGroups().getNextPageToken())
        .isEqualTo("b/");
    assertThatThrownBy(() -> ListingScope.narrowRequest(caller, foreign))
        .hasMessageContaining("group 'c/'");
  }

  @Test
  void groupDescriptionOmitsOtherQueuesGroupsAndKeys() {
    var caller = new Principal("caller", Rights.READ, List.of("a/"), List.of("a/"));
    GroupDescription.Builder group = GroupDescription.newBuilder();
    for (String name : List.of("a/1", "secret")) {
      group.addAwaitedGroups(name).addQueuesBuilder().setQueue(name);
      group.addAwaitedMessagesBuilder().setQueue(name).setKey("secret");
    }

    GroupDescription filtered = Authorization.filterGroup(caller, group.build());

    assertThat(filtered.toString()).doesNotContain("secret");
    assertThat(
            List.of(
                filtered.getQueuesCount(),
                filtered.getAwaitedGroupsCount(),
                filtered.getAwaitedMessagesCount()))
        .containsOnly(1);
  }
}
