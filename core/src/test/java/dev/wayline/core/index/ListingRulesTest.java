package dev.wayline.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.proto.NamePage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListingRulesTest {
  @Test
  void mergedPageEndsBeforeTheFirstOmittedName() {
    List<NamePage> pages = List.of(createPage("d", "a", "c"), createPage("", "a", "b", "e"));
    assertThat(ListingRules.mergePages(pages, 10)).isEqualTo(createPage("d", "a", "b", "c"));
    assertThat(ListingRules.mergePages(pages, 2)).isEqualTo(createPage("c", "a", "b"));
  }

  @Test
  void oneIncompleteRootMakesThePageIncomplete() {
    NamePage incomplete = NamePage.newBuilder().setIncomplete(true).build();
    assertThat(ListingRules.mergePages(List.of(createPage("", "a"), incomplete), 1).getIncomplete())
        .isTrue();
  }

  @Test
  void selectionStartsAtThePageTokenAndFollowsUtf8Order() {
    var request = ListKeysRequest.newBuilder().setPrefix("k").setPageToken("kb").setPageSize(2);
    List<ByteString> names = createPage("", "k🔑", "z", "k\uffee", "kb", "ka").getNamesList();
    assertThat(ListingRules.selectNames(names, request.build()))
        .isEqualTo(createPage("k🔑", "kb", "k\uffee"));
  }

  private static NamePage createPage(String nextName, String... names) {
    return NamePage.newBuilder()
        .addAllNames(Stream.of(names).map(ByteString::copyFromUtf8).toList())
        .setNextName(ByteString.copyFromUtf8(nextName))
        .build();
  }
}
