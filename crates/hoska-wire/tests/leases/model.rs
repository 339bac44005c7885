//! One partition, one removal, one honest edge and its device.
//!
//! A time is one bit: whether the removal was binding by then. Every stream is a queue that may stall
//! at any step. The live stream is a single step that may never happen, which covers a slow stream,
//! `Skipped`, a standby's announcements and an event that the edge never got. A dishonest replica signs
//! without storing, and votes for anything. Restarts are left to the model of the quorums.

use hoska_wire::lease::get_agreement_size;
use hoska_wire::placement::Quorums;
use stateright::{Model, Property};

pub const SAFETY: &str = "no lease from after the binding counts without the removal";
pub const PROGRESS: &str = "a lease from after the binding counts";

/// Keeps the states of six replicas few. Two frames suffice for every reordering.
const MAX_QUEUE_LENGTH: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub set_size: usize,
    /// If the dishonest relay is the device's other connection, it also leases anything.
    pub has_dishonest_replica: bool,
    /// Whether the edge stops following the topic once, and starts again.
    pub has_resubscription: bool,
    /// Whether a new set takes over, in which the removal may become binding instead.
    pub has_directory_change: bool,
    /// Whether the edge stops counting one replica of a set of three.
    pub has_unheard_replica: bool,
    pub defect: Option<Defect>,
}

/// A rule that is simpler than the protocol's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The edge dates a watermark by its arrival.
    WatermarkArrivalTime,
    /// The device dates a lease by its arrival.
    LeaseArrivalTime,
    /// A receipt can leave before the new fingerprint.
    EarlyReceipt,
    /// A replica does not answer `Unfollow`.
    NoWithdrawal,
    /// The device presumes that the live stream has brought what a fingerprint stands for.
    TrustedStream,
    /// One relay's lease suffices.
    SingleRelay,
    /// One replica fewer must agree.
    SmallAgreement,
    /// A read quorum agrees, which is smaller than a write quorum in a set of five.
    ReadQuorumAgreement,
    /// A watermark counts under any directory version.
    MixedVersions,
}

/// Whether the control events include the removal.
type Fingerprint = bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Frame {
    Fingerprint(Option<Fingerprint>),
    /// A watermark or a lease.
    Time {
        is_after_binding: bool,
        is_outdated: bool,
    },
}

/// What the receiver of a stream knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Stream {
    queue: Vec<Frame>,
    fingerprint: Option<Fingerprint>,
    /// Whether the latest time counts and is after the binding.
    is_current: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    has_removal: bool,
    /// Whether it has signed and not sent its fingerprint.
    is_behind: bool,
    has_new_directory: bool,
    /// The requests that it has yet to receive: 2 for `Unfollow` and `Follow`, or 1 for the latter.
    request_count: u8,
    is_unheard: bool,
    stream: Stream,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest ones.
    replicas: Vec<Replica>,
    is_binding: bool,
    has_resubscribed: bool,
    stream: Stream,
    device_has_removal: bool,
    is_claim_satisfied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Sign(usize),
    SendFingerprint(usize),
    SendWatermark(usize),
    ReceiveRequest(usize),
    AdoptDirectory(usize),
    ReceiveAtEdge(usize),
    Resubscribe,
    BindInNewSet,
    /// States the fingerprint, if enough replicas agree on it, and then a time.
    SendLease(Fingerprint),
    ReceiveAtDevice,
    DeliverRemoval,
    /// Reads a quorum, and finds the removal only if no choice of replicas avoids it.
    RunRounds,
}

impl Stream {
    fn send_frame(&mut self, frame: Frame) -> Option<()> {
        (self.queue.len() < MAX_QUEUE_LENGTH).then(|| self.queue.push(frame))
    }

    /// With `arrival_time`, that replaces the time which a frame states.
    fn receive_frame(&mut self, arrival_time: Option<bool>) -> Option<Frame> {
        let frame = (!self.queue.is_empty()).then(|| self.queue.remove(0))?;
        match frame {
            Frame::Fingerprint(fingerprint) => self.fingerprint = fingerprint,
            Frame::Time { is_after_binding, is_outdated } => {
                self.is_current = arrival_time.unwrap_or(is_after_binding) && !is_outdated
            }
        }
        Some(frame)
    }
}

impl State {
    /// Returns an equivalent state in which the replicas are sorted.
    pub fn normalize(&self) -> Self {
        let mut state = self.clone();
        state.replicas.sort();
        state
    }
}

impl Scenario {
    pub fn new(set_size: usize) -> Self {
        Self {
            set_size,
            has_dishonest_replica: true,
            has_resubscription: false,
            has_directory_change: false,
            has_unheard_replica: false,
            defect: None,
        }
    }

    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Counts the selected honest replicas, and the dishonest one.
    fn count_votes(&self, state: &State, is_selected: impl Fn(&Replica) -> bool) -> usize {
        state.replicas.iter().filter(|it| is_selected(it)).count()
            + usize::from(self.has_dishonest_replica)
    }

    fn send_lease(&self, state: &mut State, fingerprint: Fingerprint) -> Option<()> {
        let min_count = match self.defect {
            Some(Defect::ReadQuorumAgreement) => Quorums::for_set_size(self.set_size).read,
            _ => get_agreement_size(self.set_size, self.count_votes(state, |it| !it.is_unheard)),
        } - usize::from(self.has(Defect::SmallAgreement));
        let agrees = |it: &Replica| !it.is_unheard && it.stream.fingerprint == Some(fingerprint);
        (self.count_votes(state, agrees) >= min_count).then_some(())?;
        let is_after_binding =
            self.count_votes(state, |it| agrees(it) && it.stream.is_current) >= min_count;
        let Stream { queue, fingerprint: received, .. } = &mut state.stream;
        queue.is_empty().then_some(())?;
        let terms = Frame::Fingerprint(Some(fingerprint));
        queue.extend((*received != Some(fingerprint)).then_some(terms));
        state.stream.send_frame(Frame::Time { is_after_binding, is_outdated: false })
    }

    fn run_replica_action(&self, state: &mut State, action: Action, index: usize) -> Option<()> {
        let (is_binding, replica) = (state.is_binding, &mut state.replicas[index]);
        let is_followed = replica.request_count != 1;
        match action {
            Action::Sign(_) => {
                (!replica.has_removal && !replica.has_new_directory).then_some(())?;
                (replica.has_removal, replica.is_behind) = (true, self.has(Defect::EarlyReceipt));
                if is_followed && !replica.is_behind {
                    replica.stream.send_frame(Frame::Fingerprint(Some(true)))?;
                }
            }
            Action::SendFingerprint(_) => {
                std::mem::take(&mut replica.is_behind).then_some(())?;
                replica.stream.send_frame(Frame::Fingerprint(Some(true)))?;
            }
            Action::SendWatermark(_) => {
                // Earlier watermarks change nothing, unless their arrival dates them.
                (is_binding || self.has(Defect::WatermarkArrivalTime)).then_some(())?;
                let is_outdated = replica.has_new_directory && !self.has(Defect::MixedVersions);
                let watermark = Frame::Time { is_after_binding: is_binding, is_outdated };
                (replica.stream.queue.last() != Some(&watermark)).then_some(())?;
                replica.stream.send_frame(watermark)?;
            }
            Action::ReceiveRequest(_) => {
                replica.request_count = replica.request_count.checked_sub(1)?;
                if !is_followed {
                    replica.stream.send_frame(Frame::Fingerprint(Some(replica.has_removal)))?;
                } else if !self.has(Defect::NoWithdrawal) {
                    replica.stream.send_frame(Frame::Fingerprint(None))?;
                }
            }
            Action::AdoptDirectory(_) => replica.has_new_directory = self.has_directory_change,
            _ => {
                let arrival_time = self.has(Defect::WatermarkArrivalTime).then_some(is_binding);
                replica.stream.receive_frame(arrival_time)?;
            }
        }
        Some(())
    }

    fn has_current_lease(&self, state: &State) -> bool {
        (state.stream.is_current && state.is_claim_satisfied)
            || (state.is_binding && self.has(Defect::SingleRelay))
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // With a resubscription, the first fingerprints are still in transit.
        let stream = match self.has_resubscription {
            true => Stream { queue: vec![Frame::Fingerprint(Some(false))], ..Stream::default() },
            false => Stream { fingerprint: Some(false), ..Stream::default() },
        };
        let honest_count = self.set_size - usize::from(self.has_dishonest_replica);
        let mut replicas = vec![Replica { stream, ..Replica::default() }; honest_count];
        replicas[0].is_unheard = self.has_unheard_replica;
        vec![State { replicas, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..state.replicas.len() {
            let kinds = [Sign, SendFingerprint, SendWatermark, ReceiveRequest, AdoptDirectory];
            actions.extend(kinds.map(|kind| kind(index)).into_iter().chain([ReceiveAtEdge(index)]));
        }
        actions.extend([Resubscribe, BindInNewSet, SendLease(false), SendLease(true)]);
        actions.extend([ReceiveAtDevice, DeliverRemoval, RunRounds]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, Quorums { write, read }) =
            (state.clone(), Quorums::for_set_size(self.set_size));
        match action {
            Action::Sign(index)
            | Action::SendFingerprint(index)
            | Action::SendWatermark(index)
            | Action::ReceiveRequest(index)
            | Action::AdoptDirectory(index)
            | Action::ReceiveAtEdge(index) => self.run_replica_action(&mut state, action, index)?,
            Action::Resubscribe => {
                (self.has_resubscription && !state.has_resubscribed).then_some(())?;
                state.has_resubscribed = true;
                for replica in &mut state.replicas {
                    (replica.request_count, replica.stream.fingerprint) = (2, None);
                }
            }
            Action::BindInNewSet => {
                // No member of the new set counts before it has copied from these.
                let source_count = self.count_votes(&state, |it| it.has_new_directory);
                state.is_binding |= self.has_directory_change && source_count >= write.max(read);
            }
            Action::SendLease(fingerprint) => self.send_lease(&mut state, fingerprint)?,
            Action::ReceiveAtDevice => {
                let arrival_time = self.has(Defect::LeaseArrivalTime).then_some(state.is_binding);
                if let Frame::Fingerprint(_) = state.stream.receive_frame(arrival_time)? {
                    (state.stream.is_current, state.is_claim_satisfied) =
                        (false, self.has(Defect::TrustedStream));
                }
            }
            Action::DeliverRemoval => state.device_has_removal = true,
            Action::RunRounds => {
                state.device_has_removal |= self.count_votes(&state, |it| !it.has_removal) < read;
                state.is_claim_satisfied = true;
            }
        }
        state.is_binding |= self.count_votes(&state, |it| it.has_removal) >= write;
        state.is_claim_satisfied |= state.stream.fingerprint == Some(state.device_has_removal);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |scenario: &Self, state: &State| {
                state.device_has_removal || !scenario.has_current_lease(state)
            }),
            Property::sometimes(PROGRESS, Self::has_current_lease),
        ]
    }
}
