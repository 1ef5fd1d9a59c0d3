package org.chainmail.device.sending;

import java.util.function.Supplier;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.keys.KeyWrapper;
import org.chainmail.protocol.Signer;

/** What all of a device's outboxes have in common. */
public record SendingServices(
    Signer signer,
    RunWindow window,
    DirectoryLookups directory,
    Revocations revocations,
    RevocationWatch revocationWatch,
    AuthorityClock clock,
    KeyWrapper wrapper,
    Wakes.Duties onPosted,
    Warrants warrants,
    Supplier<ConditionCheck.Judge> judges) {}
