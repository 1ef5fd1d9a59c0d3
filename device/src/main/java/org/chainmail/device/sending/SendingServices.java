package org.chainmail.device.sending;

import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.keys.KeyWrapper;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Signer;

/**
 * What all of a device's outboxes have in common. An outbox hands each of its parts what that
 * needs.
 */
public record SendingServices(
    Steps steps,
    DeviceStore store,
    Signer signer,
    Listeners listeners,
    RelayConnection relay,
    Requests requests,
    RunWindow window,
    DirectoryLookups directory,
    Revocations revocations,
    RevocationWatch revocationWatch,
    AuthorityClock clock,
    KeyWrapper wrapper,
    Wakes.Posted onPosted,
    Warrants warrants) {}
