package org.chainmail.client.engine;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.InstantSource;
import org.chainmail.client.Credentials;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.wire.transport.Route;

/**
 * All that a device runs on.
 *
 * @param oldestRevocations no message is sealed on an older list
 * @param release frees what was made for this device alone, once it has closed
 */
public record Setup(
    Credentials credentials,
    DeviceStore store,
    DeviceHost host,
    EventLoop loop,
    Route route,
    InstantSource clock,
    Duration oldestRevocations,
    Runnable release) {}
