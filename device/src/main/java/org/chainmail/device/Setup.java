package org.chainmail.device;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.chain.VerifiedDeliveries;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/**
 * Who a device is, and what it keeps its state in.
 *
 * @param relays the nodes that it was given at enrolment
 * @param oldestRevocations no message is sealed on an older list
 * @param verified shared with the other devices of the process, or null
 * @param supported the highest level that it reads. Only a simulation gives another than the newest
 */
public record Setup(
    Signer signer,
    WrappingKey wrappingKey,
    Trust trust,
    List<HostAndPort> relays,
    List<HostAndPort> witnesses,
    DeviceStore store,
    Duration oldestRevocations,
    @Nullable VerifiedDeliveries verified,
    Level supported) {}
