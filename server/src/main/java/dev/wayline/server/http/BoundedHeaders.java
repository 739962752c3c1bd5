package dev.wayline.server.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** A request's headers or trailers. A line of 3 bytes takes about 100 once it is decoded. */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final int MAX_COUNT = 128;

  /** The memory of a decoded header, without its text. */
  static final int OVERHEAD_BYTES = 100;

  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new BoundedHeaders();
        }
      };

  private BoundedHeaders() {}

  @CanIgnoreReturnValue
  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= MAX_COUNT) {
      throw new TooLongHttpHeaderException();
    }
    return super.add(name, value);
  }
}
