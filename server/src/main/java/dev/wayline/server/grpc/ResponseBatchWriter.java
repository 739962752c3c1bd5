package dev.wayline.server.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes a {@link ResponseBatch} without rebuilding each response for its {@code call_id}. */
final class ResponseBatchWriter implements GrpcStream.MessageWriter {
  private final List<Element> elements = new ArrayList<>(2);
  private ResponseBatch serverStatus = ResponseBatch.getDefaultInstance();
  private int elementBytes;

  private record Element(long callId, Response response, int byteCount) {}

  /** Returns the bytes that {@code response}, which has no {@code call_id}, adds to the batch. */
  int addResponse(long callId, Response response) {
    int byteCount =
        CodedOutputStream.computeUInt64Size(Response.CALL_ID_FIELD_NUMBER, callId)
            + response.getSerializedSize();
    elements.add(new Element(callId, response, byteCount));
    int addedBytes =
        CodedOutputStream.computeUInt32Size(ResponseBatch.RESPONSES_FIELD_NUMBER, byteCount)
            + byteCount;
    elementBytes += addedBytes;
    return addedBytes;
  }

  void setServerStatus(boolean isDraining, float shedFraction) {
    if (isDraining || shedFraction != 0) {
      serverStatus =
          ResponseBatch.newBuilder().setDraining(isDraining).setShedFraction(shedFraction).build();
    }
  }

  int getSize() {
    return elementBytes + serverStatus.getSerializedSize();
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    for (Element element : elements) {
      output.writeTag(ResponseBatch.RESPONSES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(element.byteCount);
      output.writeUInt64(Response.CALL_ID_FIELD_NUMBER, element.callId);
      element.response.writeTo(output);
    }
    serverStatus.writeTo(output);
  }
}
