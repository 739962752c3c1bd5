package dev.wayline.store.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.xml.XmlEscapers;
import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.store.http.HttpResponse;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** The XML documents of DeleteObjects, ListObjectsV2 and CreateSession. */
public final class S3Xml {
  private S3Xml() {}

  static ByteString encodeDeleteRequest(String prefix, List<String> names) {
    StringBuilder xml =
        new StringBuilder("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    for (String name : names) {
      String key = XmlEscapers.xmlAttributeEscaper().escape(prefix + name);
      xml.append("<Object><Key>").append(key).append("</Key></Object>");
    }
    return ByteString.copyFromUtf8(xml.append("<Quiet>true</Quiet></Delete>").toString());
  }

  /** A response with status 200 may still report an error, for some keys or for the request. */
  public static DeleteResult decodeDeleteResponse(
      HttpResponse response, String prefix, List<String> names) {
    try {
      XmlElement root = parseDocument(response, "DeleteResult");
      if (root == null) {
        return S3Errors.toFailure(response);
      }
      List<XmlElement> errors =
          root.getElementsByName("Error").stream()
              .filter(error -> !getText(error, "Code").equals("NoSuchKey"))
              .toList();
      if (errors.isEmpty()) {
        return new Deleted();
      }
      Predicate<XmlElement> isThrottled =
          error -> S3Errors.classifyErrorCode(getText(error, "Code")) == Failed.Cause.THROTTLED;
      XmlElement worst = errors.stream().filter(isThrottled).findFirst().orElse(errors.getFirst());
      Failed failure =
          new Failed(
              true,
              "cannot delete %d of the objects; %s: %s"
                  .formatted(errors.size(), getText(worst, "Key"), getText(worst, "Code")),
              S3Errors.classifyErrorCode(getText(worst, "Code")));
      Set<String> failedKeys = errors.stream().map(error -> getText(error, "Key")).collect(toSet());
      List<String> remainingNames =
          names.stream().filter(name -> failedKeys.contains(prefix + name)).toList();
      // A key that the request did not name leaves open which objects remain.
      return remainingNames.size() < failedKeys.size()
          ? failure
          : new PartlyDeleted(remainingNames, failure);
    } catch (RuntimeException e) {
      return new Failed(true, "malformed DeleteObjects response: " + e.getMessage());
    }
  }

  /** Returns the page's names without {@code prefix}. */
  static ListResult decodeListResponse(HttpResponse response, String prefix) {
    try {
      XmlElement root = parseDocument(response, "ListBucketResult");
      if (root == null) {
        return S3Errors.toFailure(response);
      }
      boolean isUrlEncoded = getText(root, "EncodingType").equals("url");
      List<ListedObject> objects = new ArrayList<>();
      for (XmlElement entry : root.getElementsByName("Contents")) {
        String text = getText(entry, "Key");
        String key = isUrlEncoded ? URLDecoder.decode(text, UTF_8) : text;
        checkArgument(key.startsWith(prefix), "key '%s' is outside the prefix", key);
        objects.add(
            new ListedObject(
                key.substring(prefix.length()),
                Long.parseLong(getText(entry, "Size")),
                Instant.parse(getText(entry, "LastModified")).toEpochMilli()));
      }
      if (!getText(root, "IsTruncated").equals("true")) {
        return new Page(objects, null);
      }
      String pageToken = getText(root, "NextContinuationToken");
      checkArgument(!pageToken.isEmpty(), "a truncated page has no NextContinuationToken");
      return new Page(objects, pageToken);
    } catch (RuntimeException e) {
      return new Failed(true, "malformed ListObjectsV2 response: " + e.getMessage());
    }
  }

  /** Throws without quoting the response, which has a secret key. */
  static AwsCredentials decodeSession(HttpResponse response) {
    XmlElement root = parseDocument(response, "CreateSessionResult");
    if (root == null) {
      throw new IllegalArgumentException("the response to CreateSession is another document");
    }
    List<String> values =
        root.getElementsByName("Credentials").stream()
            .flatMap(
                credentials ->
                    Stream.of("AccessKeyId", "SecretAccessKey", "SessionToken")
                        .map(name -> getText(credentials, name).strip()))
            .filter(value -> value.matches("[!-~]+"))
            .toList();
    checkArgument(values.size() == 3, "the response to CreateSession has no valid Credentials");
    return AwsSessionCredentials.create(values.get(0), values.get(1), values.get(2));
  }

  /** Returns the root element, or null if the response is an error. */
  private static @Nullable XmlElement parseDocument(HttpResponse response, String rootName) {
    if (response.status() != 200) {
      return null;
    }
    XmlElement root = XmlDomParser.parse(response.body().newInput());
    return root.elementName().equals(rootName) ? root : null;
  }

  private static String getText(XmlElement parent, String childName) {
    return parent.getOptionalElementByName(childName).map(XmlElement::textContent).orElse("");
  }
}
