package org.chainmail.wire.transport;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import org.chainmail.frames.identity.ServerRole;

/** How a client reaches servers: the place for a proxy or an emulated link. */
public interface Route {
  Route DIRECT = new Route() {};

  /** Ahead of devices, and with no masks, which only keep browsers from fooling proxies. */
  Route BETWEEN_SERVERS =
      new Route() {
        @Override
        public boolean isUrgent() {
          return true;
        }

        @Override
        public void onAdmitted(Channel channel, ServerRole server) {
          channel
              .pipeline()
              .replace(
                  WebSocketFrameEncoder.class, "unmasked", new WebSocket13FrameEncoder(() -> 0));
        }
      };

  /** The address to dial in place of an advertised one. */
  default HostAndPort remap(HostAndPort address) {
    return address;
  }

  /** Whether to ask for a handshake ahead of any crowd. Only for dials that come in none. */
  default boolean isUrgent() {
    return false;
  }

  /** Called while the pipeline is empty, so a handler added here sits next to the socket. */
  default void prepare(Channel channel) {}

  /** Called once a server has admitted the client, before any frame of theirs has passed. */
  default void onAdmitted(Channel channel, ServerRole server) {}
}
