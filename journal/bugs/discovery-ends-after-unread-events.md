# Discovery ended silently after 1,000 unread events

Status: fixed. Found by a reviewer (a model) in the source of mdns-sd, which closes a subscription whose channel is full.

The channel was read on the writer's thread. With 1,500 announcements during one blocked call, the device never dialed another peer.

Subscribing again is not enough by itself: a new subscription starts with two events for each cached service, and would overflow a busy
writer again. A thread now applies the events to the bounded table of services, and subscribes again a second after the channel closes.

Test: `discovery_continues_after_announcements_that_a_blocked_writer_has_not_read`.
