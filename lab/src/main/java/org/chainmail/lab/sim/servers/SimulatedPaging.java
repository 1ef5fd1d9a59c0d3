package org.chainmail.lab.sim.servers;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.authority.push.AttentionRegister;
import org.chainmail.authority.push.PagingConfig;
import org.chainmail.authority.push.Summoner;
import org.chainmail.authority.rota.Timekeeper;
import org.chainmail.frames.Protos;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Ring;
import org.chainmail.wire.authority.Rung;
import org.chainmail.wire.authority.Timetable;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.http.WebhookSecret;
import org.chainmail.wire.waking.AuthorityHosts;

/**
 * The authority's own code for mutes, unanswered urgent messages and timetables. Pushes and pages
 * are only counted.
 */
public final class SimulatedPaging implements Summoner.Means {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final PagingConfig CONFIG =
      new PagingConfig(
          PagingConfig.DEFAULT.repeat(),
          Optional.of(
              new PagingConfig.Webhook(
                  URI.create("https://paging.invalid"),
                  WebhookSecret.parse(WebhookSecret.generate()).orElseThrow(),
                  Duration.ofMinutes(5))));

  private record MemoryNotes(Map<Hash, ByteString> all) implements Notes {
    @Override
    public void put(Hash key, ByteString value) {
      all.put(key, value);
    }

    @Override
    public void remove(Hash key) {
      all.remove(key);
    }
  }

  /** Those whose phones a node has asked to have woken. */
  public final List<Hash> rung = new ArrayList<>();

  public final List<UserId> mentioned = new ArrayList<>();
  public final List<UserId> woken = new ArrayList<>();
  public final List<UserId> calledAgain = new ArrayList<>();
  public final List<UserId> paged = new ArrayList<>();

  private final Machine machine;
  private final DirectoryState directory;
  private final Consumer<Handover.Request> handOver;
  private final Map<String, Notes> notes = new HashMap<>();
  private final Notebook notebook =
      kind -> notes.computeIfAbsent(kind, _ -> new MemoryNotes(new LinkedHashMap<>()));
  private final InstantSource clock;
  private AttentionRegister attention;
  private SigningKey key;
  private Summoner summoner;
  private final Map<UserId, Timetable> timetables = new TreeMap<>();

  private Timekeeper timekeeper;
  private final List<Hash> unansweredPages = new ArrayList<>();

  private boolean ticks;

  SimulatedPaging(
      Machine machine,
      DirectoryState directory,
      SigningKey key,
      Consumer<Handover.Request> handOver) {
    this.machine = machine;
    this.directory = directory;
    this.handOver = handOver;
    clock = () -> Instant.ofEpochMilli(machine.wallMillis());
    signWith(key);
    restart();
  }

  /** As a restore from the key and a node's directory does. */
  public void loseOpenCalls() {
    notes.keySet().removeAll(Set.of("summonses", "summoned", "calls", "ended-calls"));
    restart();
  }

  /** Forgets whatever the notes do not hold about open calls. */
  public void restart() {
    try {
      summoner =
          new Summoner(CONFIG, notebook, directory.decrees(), this, clock, machine.world()::millis);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives what restores the mutes and absences as they are now. */
  public Runnable backUpAttention() {
    Map<Hash, ByteString> backup = new LinkedHashMap<>(attentionNotes());
    return () -> {
      notes.put(AttentionRegister.NOTES, new MemoryNotes(new LinkedHashMap<>(backup)));
      signWith(key);
    };
  }

  public Map<Hash, ByteString> attentionNotes() {
    return Objects.requireNonNull(notes.get(AttentionRegister.NOTES)).all();
  }

  final void signWith(SigningKey key) {
    this.key = key;
    try {
      attention = new AttentionRegister(notebook, directory, key, clock);

      attention.signAllAgain(notebook);
      timekeeper = new Timekeeper(timetables, directory, key, key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The role must be listed, with all who have a shift. */
  public void setShifts(UserId role, ListRole order) {
    timekeeper
        .changedBy(role, order, machine.wallMillis())
        .ifPresent(it -> Timekeeper.keep(it, timetables));
    startTicking();
  }

  Map<UserId, Rota.Lapse> lapsesDue() {
    return timekeeper.lapsesDue(machine.wallMillis());
  }

  AuthorityReply.Builder answer(AuthorityRequest request, UserId asker) {
    AuthorityReply.Builder reply = AuthorityReply.newBuilder();
    try {
      return switch (request.getKindCase()) {
        case MUTE -> reply.setAttention(attention.mute(asker, request.getMute()));
        case GO_OFF_DUTY -> reply.setAttention(attention.goOffDuty(asker, request.getGoOffDuty()));
        case ATTENTION_AFTER ->
            reply.setAttentionNews(attention.after(request.getAttentionAfter()));
        case ATTENTION_BACK -> {
          attention.takeBack(request.getAttentionBack());
          yield reply.setDone(true);
        }
        case SUMMONS_OF ->
            reply.setSummonsReport(summoner.report(asker, Protos.hash(request.getSummonsOf())));
        case OWN_SUMMONSES -> reply.setSummonses(summoner.calling(asker));
        case RING -> reply.setRung(ring(request.getRing()));
        default -> {
          wake(asker, request.getWake());
          yield reply.setDone(true);
        }
      };
    } catch (IOException e) {
      return reply.setRefused(String.valueOf(e.getMessage()));
    }
  }

  private Rung.Builder ring(Ring asked) {
    asked.getPhonesList().forEach(tag -> directory.phones().tagged(tag).ifPresent(rung::add));
    return Rung.newBuilder().addAllWaitMs(Collections.nCopies(asked.getPhonesCount(), 0));
  }

  public void wake(UserId asker, Wake asked) throws IOException {
    asked.getMentionedList().forEach(user -> mentioned.add(new UserId(user)));

    summoner.take(asker, asked);
    startTicking();
  }

  private void startTicking() {
    if (!ticks) {
      ticks = true;
      machine.world().after(TICK, this::tick);
    }
  }

  private void tick() {
    try {
      summoner.review();
      while (!unansweredPages.isEmpty()) {
        summoner.onPaged(unansweredPages.removeLast(), true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    timekeeper.due(machine.wallMillis()).forEach(handOver);
    machine.world().after(TICK, this::tick);
  }

  AuthorityHosts from(Machine node) {
    return new AuthorityHosts() {
      @Override
      public int count() {
        return 1;
      }

      @Override
      public CompletableFuture<AuthorityReply> ask(int preferred, AuthorityRequest request) {
        return machine.reaches(node) && node.reaches(machine)
            ? CompletableFuture.completedFuture(answer(request, new UserId(node.name())).build())
            : CompletableFuture.failedFuture(new IOException("the authority is out of reach"));
      }
    };
  }

  /** As when its sender has said that it was leaving, and then nothing more. */
  public void repeatUnsettled(UserId sender, Hash send, List<UserId> users) throws IOException {
    summoner.repeatUnsettled(sender, send, users, Optional.empty());
  }

  public void callUnsettledAlert(UserId sender, Hash send, List<UserId> users) throws IOException {
    summoner.callUnsettledAlert(sender, send, users);
  }

  /** The messages for which a user is being called. */
  public List<Hash> calling(UserId user) {
    return summoner.calling(user).getOpenList().stream()
        .map(it -> Protos.hash(it.getMessage()))
        .toList();
  }

  @Override
  public void wake(UserId caller, List<UserId> users) {
    woken.addAll(users);
  }

  @Override
  public void wakeOnCall(List<UserId> users) {
    woken.addAll(users);
  }

  @Override
  public void wakeAgain(UserId caller, List<UserId> users) {
    calledAgain.addAll(users);
  }

  @Override
  public List<UserId> sparedAmong(List<UserId> called) {
    return attention.sparedAmong(called);
  }

  @Override
  public boolean canWake(UserId user) {
    return !directory.phones().of(user).isEmpty();
  }

  @Override
  public void page(UserId caller, UserId user, Hash id) {
    paged.add(user);
    unansweredPages.add(id);
  }
}
