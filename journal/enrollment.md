# Enrollment by one link

## The problem

An IT lead counted 11 steps per person: the operator issues a credential file with the offline key, the file travels to the device, and a
contact of 738 characters travels back to an admin of each group. A network file lists every relay, and a QR code holds 2,953 bytes.

## Who counts the uses

| Option | Use limit under a partition | What a leaked link gives | Cost |
|---|---|---|---|
| The operator signs N credentials into the link | None: two people can draw the same one | N full credentials | 64 B each, so no QR code; the operator's key for each link |
| The link's key signs each device's key, and relays count | N for each side, and a faulty relay counts as it likes | Full credentials until the expiry | Replicated counters, which nothing else in the system has |
| **The link's key signs a restricted credential, and the issuing device answers with a full one** | Exactly N | One rate-limited topic until the expiry | The issuing device must connect |

An approval needs an admin's device anyway, so the third option costs nothing in the default mode. The same device enforces the revocation and the
limit, so neither depends on a relay. Its price: a colleague cannot approve for a coordinator who is away. Each makes a link of their own.

## No second protocol

The first idea was a redemption call that returns a network file. It would have needed its own dialing, failover, timeouts and storage of
requests for an offline coordinator, on native sockets and in a browser. Instead the applicant is an ordinary device from its first start:

- Its request is a notice in the link's topic, and the answer a notice in its inbox. Both are saved, retried and carried in exports like any other.
- It draws its TLS key once. The answer only replaces the signatures above that key, so the device reconnects and need not restart.
- The link lists three relays as a directory of version 0. Every relay's directory is newer, so the existing exchange replaces it after `Hello`.

A link to an approval costs no new timer. A device without a link or an open request runs no query for it on a live message.

## Credentials of a second device

| Option | Against |
|---|---|
| Send the credential's private key | The TLS key changes while the device runs, and a lost laptop's credential cannot be revoked alone. |
| Ask a coordinator | A second scan, and a person who may be away. |
| **Any credential certifies another key** | The chain grows by 129 bytes and one verification per generation. It ends at ten. |

Delegation gains no quota: a relay charges the first key below the coordinator. It cannot outlast a revocation either, because a revoked key ends every
chain that has it. That also holds for a coordinator, whose revocation disconnects all whom it has enrolled. Sparing them would need a list of
the legitimate ones in the directory, 32 bytes each, because a thief can backdate any certificate.

## Mistakes of the first draft, found by reading

- Relays first refused an applicant's other publishes with `Overloaded`. That pauses the whole class in the publisher, the request included. They answer `Invalid`, which delays only that batch.
- A key event in the link's topic would have made relays write its invitations into any inbox. Applicants publish only notices.
- Relays had no wall clock. Without one, every old poster could fill their disks with control events, which never expire. The expiry is now the one use of that clock.
- A restored backup would have revived a revoked link that approves automatically. A restore revokes all links.

## Mistakes that review and testing found

- The link's directory is signed with the link's own key, which every holder has. Off-boarding accepted its user tags, so an altered link could make a
  new device refuse a user for good. A device now copies only the relays from it, and acts only on tags that the operator has signed.
- A device kept one request, so it ignored the approval of an earlier one. It keeps one for each link.
- A device decided at the request whether its credential was refused, which it cannot know offline. It now also decides when a refusal is followed by an
  outage, but only while no relay has accepted the request: a refusal can be a lie, and the device gives up its certificate.

## Rate

`python3 -m check.enrollment BINARY` starts 300 device processes in 3 s, against 4 relays on the same machine. These are three runs of a release build without
LTO, with stores on tmpfs and 32 cores at a load of 170 to 190. All 300 were members after 4.3 to 4.6 s, through 10 grants. That is 66 to 71 a second with the tail:
from a process's start to its membership, p50 was 0.8 to 0.9 s and p99 1.6 to 1.8 s. One run with 600 people took 11.6 s, so this machine does not sustain 100 a second.

| p99 of messages between existing users | Before | During |
|---|---|---|
| In the group that the people join | 9 to 12 ms | 95 to 122 ms |
| In another group on the same relays | 10 to 11 ms | 67 to 100 ms |
| On other relays, which share only the machine | 10 to 12 ms; one run had 1,171 ms, unexplained | 29 to 36 ms |

So the machine explains a part of the delay, and the four relays, which take all handshakes and catch-ups, the rest. They were not profiled.
