package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.Protos;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DeviceRecord;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.identity.ServerRole;
import org.chainmail.wire.identity.TrustAnchor;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;

/**
 * What a device may ask the authority about its own user. Each call makes its own connection, and
 * fails with a {@link Refusal} or an {@link java.io.IOException}.
 */
public record OwnAccount(
    Signer device,
    TrustAnchor anchor,
    List<HostAndPort> authority,
    EventLoopGroup group,
    Route route) {

  /** The unrevoked ones, oldest first. */
  public CompletableFuture<List<DeviceRecord>> devices() {
    return ask(AuthorityRequest.newBuilder().setPerson(login()))
        .thenApply(reply -> reply.getPeople().getPeople(0).getDevicesList());
  }

  public CompletableFuture<Void> revoke(Hash certificate) {
    Revoke.Builder revoke =
        Revoke.newBuilder().setSubject(login()).setCertificate(Protos.bytes(certificate));
    return ask(AuthorityRequest.newBuilder().setRevoke(revoke)).thenAccept(_ -> {});
  }

  private String login() {
    return device.certificate().subject().name();
  }

  private CompletableFuture<AuthorityReply> ask(AuthorityRequest.Builder request) {
    WebSocketClient client = new WebSocketClient(group, anchor, ServerRole.AUTHORITY);
    return AuthorityLink.askOnce(client, authority, device, route, request);
  }
}
