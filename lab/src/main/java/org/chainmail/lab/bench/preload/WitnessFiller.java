package org.chainmail.lab.bench.preload;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Post;

/** Has each founder here post the heads of their conversations, as they would have long ago. */
public final class WitnessFiller {
  private static final int USERS_AT_ONCE = 64;
  private static final int ATTEMPTS = 5;
  private static final int REPLY_SECONDS = 60;

  private static final Duration BETWEEN_INQUIRIES = Duration.ofMillis(200);

  /** Founding entries of large conversations must leave a post under its size. */
  private static final int REPORTS_PER_POST = 64;

  private final RunPlan run;
  private final Cast cast;
  private final Library library;
  private final WebSocketClient client;
  private final List<HostAndPort> witnesses;

  public WitnessFiller(
      RunPlan run,
      Cast cast,
      Library library,
      WebSocketClient client,
      List<HostAndPort> witnesses) {
    this.run = run;
    this.cast = cast;
    this.library = library;
    this.client = client;
    this.witnesses = witnesses;
  }

  /** Returns once both owners hold them all. */
  public void fill() {
    if (witnesses.isEmpty() || run.assignment().getLight()) {
      return;
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(USERS_AT_ONCE)) {
      IntStream.range(0, run.population().users())
          .filter(run::isHere)
          .mapToObj(user -> CompletableFuture.runAsync(() -> fillFor(user), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void fillFor(int user) {
    List<SharedChain> founded = library.foundedBy(user);
    for (int attempt = 1; !founded.isEmpty(); attempt++) {
      try {
        post(user, founded, witnesses.get((user + attempt) % witnesses.size()));
        return;
      } catch (CompletionException e) {
        if (attempt == ATTEMPTS) {
          throw new BenchException("the witness did not take the first heads: " + e.getCause());
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(attempt));
      }
    }
  }

  private void post(int user, List<SharedChain> founded, HostAndPort witness) {
    Signer signer = cast.signer(run.population().firstDevice(user));
    Answers answers = new Answers();
    Connection connection = client.connect(witness, signer, Route.DIRECT, _ -> answers).join();
    try {
      for (List<SharedChain> some : Lists.partition(founded, REPORTS_PER_POST)) {
        Post post = postOf(some, signer);
        CompletableFuture<Void> held = answers.expect(post.getAsksList());
        connection.send(post);
        held.orTimeout(REPLY_SECONDS, TimeUnit.SECONDS).join();
        if (witnesses.size() > 1) {
          awaitBothOwners(post.getAsksList(), connection, answers);
        }
      }
    } finally {
      connection.close();
    }
  }

  /**
   * A second owner that falls far behind loses its feed. It would still be copying during the run,
   * and would list every device in full if it took over.
   */
  private static void awaitBothOwners(
      List<ByteString> conversations, Connection connection, Answers answers) {
    Post.Builder post = Post.newBuilder();
    conversations.forEach(it -> post.addInquiriesBuilder().setConversation(it));
    Stopwatch waited = Stopwatch.createStarted();
    while (waited.elapsed().toSeconds() < REPLY_SECONDS) {
      CompletableFuture<Boolean> held = answers.expectOfBoth(conversations.size());
      connection.send(post.build());
      if (held.orTimeout(REPLY_SECONDS, TimeUnit.SECONDS).join()) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_INQUIRIES);
    }
    throw new CompletionException(new IOException("a second owner does not catch up"));
  }

  /** Posts are not acknowledged, so it asks about the last conversation of each shard. */
  private Post postOf(List<SharedChain> chains, Signer signer) {
    List<Statement> heads =
        chains.stream().map(chain -> chain.seed().upToDate().chain().statement()).toList();
    List<Hash> digests = heads.stream().map(Statement::digest).toList();
    List<Receipt> receipts = Receipt.signAll(heads, library.node());
    Post.Builder post = Post.newBuilder().setSupportedLevel(Level.NEWEST.number());
    Map<Integer, ByteString> lastOfShard = new HashMap<>();
    for (int i = 0; i < chains.size(); i++) {
      SharedChain chain = chains.get(i);
      post.addReportsBuilder()
          .setConversation(Protos.bytes(chain.id()))
          .setDigest(Protos.bytes(digests.get(i)))
          .setReceipt(Protos.bytes(receipts.get(i).encode()))
          .addRosterBuilder()
          .setEntry(Protos.bytes(library.genesis().founding(chain.number()).encode()));
      lastOfShard.put(chain.id().shard(), Protos.bytes(chain.id()));
    }
    long nowMillis = System.currentTimeMillis();
    return post.addAllAsks(lastOfShard.values())
        .addAllLags(lastOfShard.values())
        .setSignedAt(nowMillis)
        .setSignature(Protos.bytes(new Endorsement.Batch(digests, nowMillis).sign(signer)))
        .build();
  }

  private static final class Answers implements FrameHandler {
    private final Set<ByteString> awaited = new HashSet<>();
    private CompletableFuture<Void> all = new CompletableFuture<>();
    private CompletableFuture<Boolean> both = new CompletableFuture<>();
    private int answersDue;
    private boolean bothHold;

    synchronized CompletableFuture<Boolean> expectOfBoth(int inquiries) {
      answersDue = inquiries;
      bothHold = true;
      both = new CompletableFuture<>();
      return both;
    }

    synchronized CompletableFuture<Void> expect(List<ByteString> conversations) {
      awaited.addAll(conversations);
      all = new CompletableFuture<>();
      return all;
    }

    @Override
    public synchronized void onFrame(ByteBuf frame) throws IOException {
      Bulletin bulletin = Bulletin.parseFrom(frame.nioBuffer());
      for (Answer answer : bulletin.getAnswersList()) {
        bothHold &=
            !answer.getPartial()
                && answer.getDossiersList().stream().allMatch(it -> it.getReceiptsCount() > 0);
        if (--answersDue == 0) {
          both.complete(bothHold);
        }
      }
      for (Dossier dossier : bulletin.getDossiersList()) {
        if (dossier.getReceiptsCount() == 0) {
          all.completeExceptionally(new IOException("it holds no head that it was just given"));
        }
        if (awaited.remove(dossier.getConversation()) && awaited.isEmpty()) {
          all.complete(null);
        }
      }
    }

    @Override
    public synchronized void onClose(Disconnect why) {
      all.completeExceptionally(why);
      both.completeExceptionally(why);
    }
  }
}
