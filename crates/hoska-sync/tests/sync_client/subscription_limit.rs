//! Devices with more groups than the relays' `max_subscriptions`.

use hoska_relay::Limits;
use hoska_sync::store::TopicMode;
use hoska_wire::frame::RelayFrame;

use crate::history::History;
use crate::sealing::{add_author, seal_draft};
use crate::world::{LinkProfile, PROMISE, World};

#[test]
fn every_group_above_the_limit_receives_and_seals_messages() {
    for relay_count in [2, 5] {
        let limits = Limits { max_subscriptions: 4, ..Limits::default() };
        let mut world = World::with_limits(relay_count, limits);
        let mut histories = Vec::from_iter((0..8).map(|seed| History::new(seed, 1)));
        let senders = Vec::from_iter(histories.iter().map(|history| world.add_sender(history)));
        let device = add_author(&mut world, LinkProfile::REFERENCE, &histories[0], 0);
        for history in &histories {
            world.get_store(device).set_topic(history.topic, TopicMode::Subscribed);
        }
        for (history, sender) in histories.iter_mut().zip(senders) {
            world.wait_for_history(device, history, PROMISE);
            world.run_for(PROMISE);
            let messages = history.add_messages(1);
            world.get_store(sender).queue_uploads(&messages);
            world.wait_for_history(device, history, PROMISE);
        }
        for history in &histories {
            seal_draft(&mut world, device, history.topic, PROMISE);
        }
    }
}

#[test]
fn low_limit_of_one_relay_does_not_end_the_subscriptions_at_the_others() {
    for index in 0..3 {
        let (mut world, history) = (World::new(3), History::new(1, 1));
        world.add_sender(&history);
        world.relays[index].tamper = Box::new(|frame| match frame {
            RelayFrame::SubscriptionLimit(_) => vec![RelayFrame::SubscriptionLimit(0)],
            frame => vec![frame],
        });
        let device = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
        seal_draft(&mut world, device, history.topic, PROMISE);
    }
}
