//! One partition, one removal, and at most one change of the directory.
//!
//! Any relay can be asked, or be left out, at any step. That covers every partition of the network
//! and every crash. Copies and reads take time, so each may combine answers from different moments.

use hoska_wire::placement::Quorums;
use stateright::{Model, Property};

pub const SAFETY: &str = "no read quorum misses a binding removal";
pub const RECOVERY: &str = "the set recovers once its relays are back";
pub const PROGRESS: &str = "a replica of the newest set counts and has the binding removal";

/// Bit `index` stands for the relay `index`.
type RelaySet = u16;

/// The rules of the protocol, and the faults that it faces.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The first directory has the relays `0..old_size`.
    pub old_size: usize,
    /// The first relay and the size of the set of the second directory.
    pub new_set: Option<(usize, usize)>,
    pub dishonest_relay: Option<usize>,
    pub restart_count: u8,
    /// Wipes and rollbacks. Both lose the removal and the second directory.
    pub disk_loss_count: u8,
    /// Whether a disk can be lost between its receipt and the receipt that makes the removal binding.
    pub loses_disks_during_write: bool,
    /// Whether copies do with one source fewer, as they do after a timeout.
    pub has_timeouts: bool,
    pub defect: Option<Defect>,
}

/// A rule that is simpler than the protocol's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    Majorities,
    /// The device accepts one answer with a read quorum, although no watermark is signed.
    SinglePath,
    /// A read includes one replica fewer.
    ShortReads,
    NoRecovery,
    /// A starting replica copies only from replicas that count.
    CountingSources,
    /// The device adds up receipts of different directory versions.
    MixedVersions,
    /// A member of the new set copies from old members that have not adopted the new directory.
    NoFence,
    /// A member of the new set that starts with the new directory ignores the old set.
    ForgottenTransfer,
    /// The copy from the old set replaces the copy after a start.
    TransferReplacesRecovery,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Relay {
    /// Which of the two sets it belongs to. It is constant, and keeps the sorting within one role.
    memberships: [bool; 2],
    is_dishonest: bool,
    /// The index of its directory.
    version: usize,
    has_removal: bool,
    /// Whether it has copied from enough other replicas since its start.
    is_recovered: bool,
    /// Whether its disk has what the old set had.
    is_transferred: bool,
    /// By directory version.
    has_signed: [bool; 2],
    /// Whether it has counted without the removal since that became binding, by directory version.
    has_answered_stale: [bool; 2],
    /// The relays that it may have copied from without finding the removal.
    stale_sources: Sources,
}

/// Relays that a replica has copied from, under its own directory version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sources {
    all: RelaySet,
    /// Those that were transferred then.
    transferred: RelaySet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    relays: Vec<Relay>,
    is_binding: bool,
    restart_count: u8,
    disk_loss_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Sign(usize),
    AdoptDirectory(usize),
    /// Ends the running copy, and has the removal afterwards only if no choice of sources avoids it.
    FinishCopy(usize),
    Restart(usize),
    LoseDisk(usize),
}

impl Sources {
    fn map(self, convert: impl Fn(RelaySet) -> RelaySet) -> Self {
        Self { all: convert(self.all), transferred: convert(self.transferred) }
    }

    fn unite(self, other: Self) -> Self {
        Self { all: self.all | other.all, transferred: self.transferred | other.transferred }
    }
}

fn count_relays(set: RelaySet) -> usize {
    set.count_ones() as usize
}

impl State {
    /// Returns an equivalent state in which relays of the same role are sorted.
    pub fn normalize(&self) -> Self {
        let mut order = Vec::from_iter(0..self.relays.len());
        order.sort_by_key(|&index| {
            let relay = self.relays[index];
            Relay {
                stale_sources: relay.stale_sources.map(|it| it.count_ones() as RelaySet),
                ..relay
            }
        });
        let renumber = |set: RelaySet| {
            order.iter().enumerate().map(|(new, old)| ((set >> old) & 1) << new).sum()
        };
        let relays = order.iter().map(|&index| self.relays[index]);
        let relays = relays.map(|it| Relay { stale_sources: it.stale_sources.map(renumber), ..it });
        Self { relays: relays.collect(), ..*self }
    }

    fn select(&self, is_selected: impl Fn(&Relay) -> bool) -> RelaySet {
        let relays = self.relays.iter().enumerate();
        relays.map(|(index, relay)| RelaySet::from(is_selected(relay)) << index).sum()
    }

    fn count(&self, is_selected: impl Fn(&Relay) -> bool) -> usize {
        count_relays(self.select(is_selected))
    }
}

impl Scenario {
    pub fn new(old_size: usize) -> Self {
        Self {
            old_size,
            new_set: None,
            dishonest_relay: None,
            restart_count: 0,
            disk_loss_count: 0,
            loses_disks_during_write: false,
            has_timeouts: false,
            defect: None,
        }
    }

    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_last_version(&self) -> usize {
        usize::from(self.new_set.is_some())
    }

    fn get_size(&self, version: usize) -> usize {
        [self.old_size, self.new_set.map_or(0, |(_, size)| size)][version]
    }

    fn get_quorums(&self, version: usize) -> Quorums {
        let size = self.get_size(version);
        let (quorums, majority) = (Quorums::for_set_size(size), size / 2 + 1);
        match self.defect {
            Some(Defect::Majorities) => Quorums { write: majority, read: majority },
            Some(Defect::ShortReads) => Quorums { read: quorums.read - 1, ..quorums },
            _ => quorums,
        }
    }

    fn needs_transfer(&self, relay: &Relay) -> bool {
        relay.version == 1 && !relay.is_transferred
    }

    /// Returns whether `relay` names `version` in its receipts and answers.
    fn counts(&self, relay: &Relay, version: usize) -> bool {
        let is_ready = relay.is_recovered && !self.needs_transfer(relay);
        relay.memberships[version] && (relay.is_dishonest || (relay.version == version && is_ready))
    }

    /// Returns the relays that the relay `index` can copy from, unless it needs no copy.
    fn find_sources(&self, state: &State, index: usize) -> Option<Sources> {
        let relay = &state.relays[index];
        let is_source = |it: &Relay| match self.defect {
            Some(Defect::CountingSources) => self.counts(it, relay.version),
            Some(Defect::NoFence) => true,
            _ => it.is_dishonest || it.version == relay.version,
        };
        let all = state.select(|it| it.memberships != [false; 2] && is_source(it));
        let transferred = all & state.select(|it| it.is_dishonest || it.is_transferred);
        let sources =
            Sources { all, transferred: if self.needs_transfer(relay) { transferred } else { 0 } };
        (relay.memberships[relay.version] && !self.counts(relay, relay.version)).then_some(sources)
    }

    /// Returns whether `sources` complete the transfer of the relay `index`, or else its recovery.
    fn has_enough_sources(&self, state: &State, index: usize, sources: Sources) -> bool {
        let relay = &state.relays[index];
        let list_members = |version: usize| state.select(|it| it.memberships[version]);
        let other_members = list_members(relay.version) & !(1 << index);
        let reduce = |count: usize| count - usize::from(self.has_timeouts && count > 1);
        if self.needs_transfer(relay) {
            // The old members must also keep the old set from forming either quorum.
            let Quorums { write, read } = self.get_quorums(0);
            let old_count = write.max(read);
            let old_count = if self.old_size <= 3 { reduce(old_count) } else { old_count };
            count_relays(sources.all & list_members(0)) >= old_count
                || count_relays(sources.transferred & other_members) >= 2
        } else {
            let count = self.get_quorums(relay.version).read.min(count_relays(other_members));
            count_relays(sources.all & other_members) >= reduce(count)
        }
    }

    fn restart_relay(&self, relay: &mut Relay) {
        relay.is_recovered = self.has(Defect::NoRecovery);
        relay.is_transferred |= relay.version == 1 && self.has(Defect::ForgottenTransfer);
        relay.stale_sources = Sources::default();
    }

    fn finish_copy(&self, state: &mut State, index: usize) -> Option<()> {
        let stale_sources = state.relays[index].stale_sources;
        let sources = self.find_sources(state, index)?.unite(stale_sources);
        self.has_enough_sources(state, index, sources).then_some(())?;
        let may_miss_removal = self.has_enough_sources(state, index, stale_sources);
        let relay = &mut state.relays[index];
        relay.has_removal |= !may_miss_removal;
        if self.needs_transfer(relay) {
            relay.is_transferred = true;
            relay.is_recovered |= self.has(Defect::TransferReplacesRecovery);
        } else {
            relay.is_recovered = true;
        }
        Some(())
    }

    /// Records what copies and reads may observe in `state`.
    fn record_observations(&self, state: &mut State) {
        let is_binding_under = |version: usize| {
            let has_signed = |it: &Relay| {
                let is_mixed = self.has(Defect::MixedVersions) && it.has_signed[1 - version];
                it.memberships[version] && (it.has_signed[version] || is_mixed)
            };
            state.count(has_signed) >= self.get_quorums(version).write
        };
        let is_binding = state.is_binding || (0..=self.get_last_version()).any(is_binding_under);
        state.is_binding = is_binding;
        let lacks_removal = state.select(|relay| !relay.has_removal);
        for index in 0..state.relays.len() {
            let sources = self.find_sources(state, index);
            let relay = &mut state.relays[index];
            relay.stale_sources = match sources.filter(|_| !relay.has_removal) {
                Some(sources) => relay.stale_sources.unite(sources.map(|it| it & lacks_removal)),
                None => Sources::default(),
            };
            for version in (0..2).filter(|_| is_binding) {
                relay.has_signed[version] = false;
                relay.has_answered_stale[version] |=
                    self.counts(relay, version) && !relay.has_removal;
            }
        }
    }

    /// A device needs a read quorum on each of two paths that share no relay. A dishonest relay can
    /// forge one of them, and be one replica in the quorum of the other.
    fn is_safe(&self, state: &State) -> bool {
        let is_missed = |version: usize| {
            let has_one_path = self.has(Defect::SinglePath) || self.get_size(version) == 1;
            (has_one_path && self.dishonest_relay.is_some())
                || state.count(|it| it.has_answered_stale[version])
                    >= self.get_quorums(version).read
        };
        !state.is_binding || !(0..=self.get_last_version()).any(is_missed)
    }

    /// Returns whether every honest member of the newest set counts once no further fault occurs.
    fn recovers(&self, state: &State) -> bool {
        let (mut state, version) = (state.clone(), self.get_last_version());
        for relay in &mut state.relays {
            (relay.version, relay.stale_sources) = (version, Sources::default());
        }
        while (0..state.relays.len()).any(|index| self.finish_copy(&mut state, index).is_some()) {}
        state.relays.iter().all(|it| !it.memberships[version] || self.counts(it, version))
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (new_start, new_size) = self.new_set.unwrap_or_default();
        let relay_count = self.old_size.max(new_start + new_size);
        let build_relay = |index| Relay {
            memberships: [
                index < self.old_size,
                (new_start..new_start + new_size).contains(&index),
            ],
            is_dishonest: Some(index) == self.dishonest_relay,
            is_recovered: true,
            ..Relay::default()
        };
        // The last relay is in neither set, and only forwards.
        let relays = (0..=relay_count).map(build_relay).collect();
        let &Self { restart_count, disk_loss_count, .. } = self;
        vec![State { relays, is_binding: false, restart_count, disk_loss_count }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, relay) in state.relays.iter().enumerate() {
            if relay.memberships == [false; 2] {
                continue;
            }
            actions.extend((!state.is_binding).then_some(Action::Sign(index)));
            if relay.is_dishonest {
                continue;
            }
            let is_outdated = relay.version < self.get_last_version();
            actions.extend(is_outdated.then_some(Action::AdoptDirectory(index)));
            actions.push(Action::FinishCopy(index));
            actions.extend((state.restart_count > 0).then_some(Action::Restart(index)));
            let may_lose_disk = self.loses_disks_during_write || state.is_binding;
            let may_lose_disk = may_lose_disk && state.disk_loss_count > 0;
            actions.extend(may_lose_disk.then_some(Action::LoseDisk(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Sign(index) => {
                let relay = &mut state.relays[index];
                let versions = [0, 1].map(|version| self.counts(relay, version));
                versions.contains(&true).then_some(())?;
                relay.has_signed = [0, 1].map(|it| relay.has_signed[it] || versions[it]);
                relay.has_removal = !relay.is_dishonest;
            }
            Action::AdoptDirectory(index) => {
                let relay = &mut state.relays[index];
                (relay.version, relay.stale_sources) = (1, Sources::default());
            }
            Action::FinishCopy(index) => self.finish_copy(&mut state, index)?,
            Action::Restart(index) => {
                state.restart_count -= 1;
                self.restart_relay(&mut state.relays[index]);
            }
            Action::LoseDisk(index) => {
                state.disk_loss_count -= 1;
                let relay = &mut state.relays[index];
                (relay.version, relay.has_removal, relay.is_transferred) = (0, false, false);
                self.restart_relay(relay);
            }
        }
        self.record_observations(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::is_safe),
            Property::always(RECOVERY, Self::recovers),
            Property::sometimes(PROGRESS, |scenario: &Self, state: &State| {
                let version = scenario.get_last_version();
                state.is_binding
                    && state.count(|it| it.has_removal && scenario.counts(it, version)) > 0
            }),
        ]
    }
}
