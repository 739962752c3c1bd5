package dev.wayline.simulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.simulator.model.StoreReply.Found;
import dev.wayline.simulator.model.StoreReply.Page;
import dev.wayline.simulator.model.StoreReply.Written;
import dev.wayline.simulator.model.StoreRequest.Condition;
import dev.wayline.simulator.model.StoreRequest.Delete;
import dev.wayline.simulator.model.StoreRequest.Get;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.StoreRequest.Put;
import dev.wayline.simulator.model.StoreRequest.Unconditional;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A seeded store in virtual time, with blocking helpers for text objects. */
abstract class StoreFixture {
  static final String CALLER = "caller";
  static final String NOT_FOUND = StoreReply.Failure.NOT_FOUND.toString();

  final VirtualScheduler scheduler = new VirtualScheduler();
  SimulatedStore store = new SimulatedStore(Profile.INSTANT, TagKind.MD5, new SplittableRandom(1));

  static Put createPut(String name, String text) {
    return createPut(name, text, new Unconditional());
  }

  static Put createPut(String name, String text, Condition condition) {
    return new Put(name, text.getBytes(UTF_8), condition);
  }

  /** Returns the list that receives the reply. */
  List<StoreReply> submitRequest(String caller, StoreRequest request) {
    List<StoreReply> replies = new ArrayList<>();
    store.submitRequest(caller, request, scheduler, replies::add);
    return replies;
  }

  StoreReply runRequest(StoreRequest request) {
    List<StoreReply> replies = submitRequest(CALLER, request);
    scheduler.runAllTasks();
    assertThat(replies).hasSize(1);
    return replies.getFirst();
  }

  /** Returns the tag. */
  String writeText(String name, String text) {
    return ((Written) runRequest(createPut(name, text))).tag();
  }

  /** Returns the text, or the name of the failure. */
  String readText(String name) {
    StoreReply reply = runRequest(new Get(name, null));
    return reply instanceof Found found ? new String(found.readBytes(), UTF_8) : reply.toString();
  }

  void deleteObject(String name) {
    runRequest(new Delete(List.of(name)));
  }

  List<String> listNames() {
    Page page = (Page) runRequest(new ListPage("", null, 1000));
    return page.objects().stream().map(ObjectSummary::name).toList();
  }
}
