package org.chainmail.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.grack.nanojson.JsonObject;
import com.grack.nanojson.JsonParser;
import com.grack.nanojson.JsonParserException;
import com.grack.nanojson.JsonWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.page.PageHost;
import org.chainmail.page.PageService;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;
import org.chainmail.protocol.ConversationId;

/** A {@link TestWard} whose devices answer the page's calls. It is here to reach that class. */
public final class PageWard {
  private record Timer(long atMillis, Runnable work) {}

  private final TestWard ward = new TestWard(1);
  private final List<Timer> timers = new ArrayList<>();

  public User enrol(String name) {
    return enrol(name, new MemoryStore());
  }

  public User enrol(String name, DeviceStore store) {
    return new User(ward.enrol(name, store));
  }

  public ConversationId found(User founder, User other) {
    return ward.found(founder.device, other.device);
  }

  public ConversationId found(String title, User founder, User other) {
    return ward.found(title, founder.device, other.device);
  }

  public void pass(Duration time) {
    long until = ward.nowMillis() + time.toMillis();
    for (settle(); ward.nowMillis() < until; settle()) {
      ward.pass(Duration.ofMillis(100));
    }
  }

  private void settle() {
    for (ward.settle(); ; ward.settle()) {
      Timer due =
          timers.stream().filter(it -> it.atMillis <= ward.nowMillis()).findFirst().orElse(null);
      if (due == null) {
        return;
      }
      timers.remove(due);
      due.work.run();
    }
  }

  /** A device, and the logic behind its page. */
  public final class User {
    private final TestDevice device;
    private PageService page;
    private Duration patience = Duration.ZERO;

    User(TestDevice device) {
      this.device = device;
      serve();
    }

    private void serve() {
      page = new PageService(device.core, new StepHost(device));
      settle();
    }

    /** Another server of the page, on the same store. */
    public User secondApp() {
      return new User(device);
    }

    /** As after a reload: only the store is kept. */
    public void restart() {
      device.open();
      serve();
    }

    public void inStep(BiConsumer<DeviceCore, PageService> work) {
      device.step(() -> work.accept(device.core, page));
      settle();
    }

    public void cutOff() {
      device.cutOff();
    }

    public void failToReachTheAuthority() {
      for (TestHost.Dialled dial : List.copyOf(device.host.dialled)) {
        if (dial.server == ServerRole.AUTHORITY && !dial.closed) {
          device.step(() -> dial.events.onClosed("it cannot be reached", false));
        }
      }
    }

    public void reconnect() {
      device.reachable = true;
    }

    /** What it sends still arrives. */
    public void hearNothing() {
      hearNothingWhile(() -> true);
    }

    public void hearNothingWhile(BooleanSupplier isDeaf) {
      device.onTheWay = frame -> Optional.of(frame).filter(_ -> !isDeaf.getAsBoolean());
    }

    /** How much time may pass before a call is answered. */
    public void waitForAnswers(Duration atMost) {
      patience = atMost;
    }

    /** Every message that the device has shown. */
    public List<String> texts() {
      return device.texts;
    }

    public JsonObject get(String target) {
      return parse(call("GET", target, new byte[0]));
    }

    /** The answer, or the status and words of a refusal. */
    public String post(String target, Map<String, ?> body) {
      return post(target, JsonWriter.string(body).getBytes(UTF_8));
    }

    public String post(String target, byte[] body) {
      return call("POST", target, body);
    }

    /** Its answer is not waited for, so the next call comes in right behind it. */
    public void begin(String target, Map<String, ?> body) {
      page.handle(
          new Request("POST", target, JsonWriter.string(body).getBytes(UTF_8)), new WholeReply());
    }

    private String call(String method, String target, byte[] body) {
      WholeReply reply = new WholeReply();
      page.handle(new Request(method, target, body), reply);
      pass(patience);
      assertThat(reply.answer).as("the answer to " + target).isNotNull();
      return reply.answer;
    }
  }

  private static JsonObject parse(String answer) {
    try {
      return JsonParser.object().from(answer);
    } catch (JsonParserException e) {
      throw new AssertionError(answer, e);
    }
  }

  private static final class WholeReply implements Reply {
    String answer;

    @Override
    public void last(int status, String type, byte[] bytes) {
      answer = (status == 200 ? "" : status + " ") + new String(bytes, UTF_8);
    }

    @Override
    public void part(byte[] bytes, Runnable onTaken) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void abort() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void onGone(Runnable action) {}
  }

  private final class StepHost implements PageHost {
    private final TestDevice device;
    private final DeviceCore opening;

    StepHost(TestDevice device) {
      this.device = device;
      opening = device.core;
    }

    @Override
    public void step(Runnable work) {
      after(Duration.ZERO, work);
    }

    @Override
    public void after(Duration delay, Runnable work) {
      timers.add(
          new Timer(
              ward.nowMillis() + delay.toMillis(),
              () -> {
                if (opening.equals(device.core)) {
                  device.step(work);
                }
              }));
    }

    @Override
    public long nowMillis() {
      return ward.nowMillis();
    }

    @Override
    public String localTime(long unixMillis) {
      return Long.toString(unixMillis);
    }

    @Override
    public void drawQr(String text, Callback<List<String>> rows) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void readQr(byte[] photo, Callback<String> text) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isLocked() {
      return false;
    }

    @Override
    public void report(String what, Throwable cause) {
      throw new AssertionError(what, cause);
    }
  }
}
