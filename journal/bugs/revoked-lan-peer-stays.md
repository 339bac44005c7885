# A connected device kept a LAN peer whose credential was revoked

Row N11, rank 2. Status: fixed.

Found by two independent testers (models), of sync and of the operator's tools.

## Cause

Relays did not send a directory whose only change was a revocation, because it was long and devices had no use for it before LAN sync existed. A device also checked a peer only at its `Hello`.

## Fix

Relays announce every directory, which is cheap since [it travels as a difference](long-directory-blocks-links.md). A device checks each peer once against each version.

## Cost

Each published revocation sends the list of relays, about 70 bytes each, and some 400 bytes more on every device connection.

Tests: `connected_device_drops_a_peer_whose_credential_is_revoked`. `revocation_closes_connections_at_every_relay_and_survives_a_restart` asserted the bug, and now asserts that the device has the directory.
