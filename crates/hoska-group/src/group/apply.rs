//! Validates control events against their causal past and adds them to the group.

use std::sync::OnceLock;

use super::branches::BranchCache;
use super::dag::{Dag, NodeIndex};
use super::{Group, ViewCache};
use crate::control::{ControlEvent, Operation};
use crate::error::Rejection;
use crate::membership::{ChangeLog, Evaluation};

impl Group {
    /// Validates a create event and starts its group.
    pub fn from_create(event: &ControlEvent) -> Result<Self, Rejection> {
        let mut group = Self::new_empty(event)?;
        group.validate(event, &[])?;
        group.insert(event, Vec::new());
        Ok(group)
    }

    /// Like [`Self::from_create`] without validation, for an event that was applied before.
    pub fn restore_create(event: &ControlEvent) -> Result<Self, Rejection> {
        let mut group = Self::new_empty(event)?;
        group.insert(event, Vec::new());
        Ok(group)
    }

    /// Validates and applies a key or membership event whose dependencies are applied.
    ///
    /// A rejection changes nothing, and neither does an event that is applied already.
    pub fn apply(&mut self, event: &ControlEvent) -> Result<(), Rejection> {
        if !self.contains(event.id()) {
            let dependencies = self.resolve_dependencies(event)?;
            self.validate(event, &dependencies)?;
            self.insert(event, dependencies);
        }
        Ok(())
    }

    /// Like [`Self::apply`] without signature and permission checks, for an event that was applied
    /// before. It fails only if the replay is out of causal order.
    pub fn restore(&mut self, event: &ControlEvent) -> Result<(), Rejection> {
        if !self.contains(event.id()) {
            self.insert(event, self.resolve_dependencies(event)?);
        }
        Ok(())
    }

    fn new_empty(event: &ControlEvent) -> Result<Self, Rejection> {
        let Operation::Create { info, .. } = &event.body.operation else {
            return Err(Rejection::HeaderMismatch("seal"));
        };
        let id = event.envelope.topic();
        Ok(Self {
            id,
            info: info.clone(),
            dag: Dag::default(),
            change_log: ChangeLog::new(id),
            invitations: Default::default(),
            views: ViewCache::default(),
            branches: BranchCache::default(),
            current_view: OnceLock::new(),
            undecided_exclusions: OnceLock::new(),
            frontier: OnceLock::new(),
            sealing_state: OnceLock::new(),
            membership_gaps: OnceLock::new(),
        })
    }

    /// Checks the header against the DAG.
    fn resolve_dependencies(&self, event: &ControlEvent) -> Result<Vec<NodeIndex>, Rejection> {
        let header = event.envelope.header();
        if event.envelope.topic() != self.id {
            return Err(Rejection::HeaderMismatch("topic"));
        }
        let (dependencies, expected) = if let Some(key_id) = header.key_id() {
            if !header.dependencies.is_empty() {
                return Err(Rejection::HeaderMismatch("dependencies"));
            }
            let key = self.dag.find_key(key_id).ok_or(Rejection::InvalidDependency(key_id))?;
            if self.dag[key].control_key() != Some(&event.control_key) {
                return Err(Rejection::Undecryptable);
            }
            (vec![key], self.dag[key].epoch)
        } else {
            let find_index = |&id| self.dag.find_index(id).ok_or(Rejection::InvalidDependency(id));
            let dependencies: Vec<_> =
                header.dependencies.iter().map(find_index).collect::<Result<_, _>>()?;
            let epoch = self.dag.compute_key_epoch(&dependencies);
            (dependencies, epoch)
        };
        if header.epoch != expected {
            return Err(Rejection::WrongEpoch { actual: header.epoch, expected });
        }
        Ok(dependencies)
    }

    fn validate(&self, event: &ControlEvent, dependencies: &[NodeIndex]) -> Result<(), Rejection> {
        let logs = match &event.body.operation {
            Operation::Rotate { held_keys, .. }
                if *held_keys != self.dag.list_held_keys(dependencies) =>
            {
                return Err(Rejection::MissingControlKey);
            }
            Operation::Rotate { logs, .. } => &logs[..],
            _ => &[],
        };
        Evaluation::new(&self.change_log, &self.dag.merge_changes(dependencies), logs)
            .check_permission(event, self.info.is_direct)?;
        self.verify_invitations(event, dependencies)?;
        self.check_proof(event)
    }

    fn insert(&mut self, event: &ControlEvent, dependencies: Vec<NodeIndex>) {
        let change_count = self.count_changes();
        let changes = self.change_log.record(event, self.dag.merge_changes(&dependencies));
        self.dag.insert(event, dependencies, changes);
        self.record_invitations(event);
        self.frontier.take();
        self.membership_gaps.take();
        if self.count_changes() != change_count {
            self.current_view.take();
            self.sealing_state.take();
            self.undecided_exclusions.take();
        }
    }
}
