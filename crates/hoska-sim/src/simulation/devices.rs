//! Creates devices, and copies and restores their stores.

use std::path::Path;

use hoska_device::{Engine, Environment, Error};
use hoska_wire::Network;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use super::observe::Outcome;
use super::{Record, Simulation};
use crate::model::{Author, DeviceKey, Id};
use crate::scenario::CrashKind;
use crate::world::{DeviceNode, Disk, Settings};
use crate::{Promise, Violation};

impl Simulation {
    pub(super) fn create_user(&mut self) -> Result<(), Violation> {
        let mut recovery_key = String::new();
        let device = self.add_device(None, |directory, network, environment| {
            let engine;
            (engine, recovery_key) = Engine::create_user(directory, network, "user", environment)?;
            Ok(engine)
        })?;
        let user = self.records[device].author.user;
        self.history
            .add_user(user, &recovery_key)
            .ok_or_else(|| Promise::Soundness.report("the model cannot parse a recovery key"))?;
        self.recovery_keys.insert(user, recovery_key);
        Ok(())
    }

    pub(super) fn link_device(&mut self, device: usize) -> Result<(), Violation> {
        let Some(user) = self.records.get(device).map(|record| record.author.user) else {
            return Ok(());
        };
        let sibling = self.add_device(Some(user), Engine::create_unlinked)?;
        let request = self.engine(sibling).get_identity()?.link_request.unwrap_or_default();
        self.call_engine(device, |engine| engine.link_device(&request)).map(drop)
    }

    pub(super) fn recover_user(&mut self, device: usize) -> Result<(), Violation> {
        let Some(record) = self.records.get(device) else { return Ok(()) };
        let recovery_key = self.recovery_keys[&record.author.user].clone();
        let create = |directory: &Path, network, environment| {
            Engine::recover_user(directory, network, "user", &recovery_key, None, environment)
        };
        let device = self.add_device(None, create)?;
        // It has already authored a notice.
        self.observe_device(device)
    }

    pub(super) fn back_up_device(&mut self, device: usize) -> Result<(), Violation> {
        let disk = Disk::mount(self.world.allocate_directory());
        // Pending work may follow the backup in the same commit.
        let record = self.records[device].clone();
        if let Outcome::Accepted(()) =
            self.call_engine(device, |engine| engine.copy_store(disk.directory()))?
        {
            self.backups.insert(device, (disk, record));
        }
        Ok(())
    }

    pub(super) fn restore_device(&mut self, device: usize) -> Result<(), Violation> {
        let Some((disk, record)) = self.copy_backup(device) else { return Ok(()) };
        let node = &mut self.world.devices[device];
        node.crash(CrashKind::Kill, &mut self.world.network);
        (node.disk, self.records[device]) = (disk, record);
        self.summary.count("device rollbacks", 1);
        self.recover_device(device)?;
        self.world.devices[device].start(&mut self.world.network);
        Ok(())
    }

    pub(super) fn fork_backup(&mut self, device: usize) -> Result<(), Violation> {
        let Some((disk, record)) = self.copy_backup(device) else { return Ok(()) };
        let fork = self.records.len();
        let mut node = DeviceNode::new(fork, disk, None, Settings::new(self.limits));
        node.is_offline = true;
        node.open_store(&mut self.world.network.rng)?;
        let client_keys = &mut self.world.operator.client_keys;
        client_keys.push(client_keys[device]);
        self.world.add_device(node);
        self.records.push(record);
        self.forks.insert(fork);
        Ok(())
    }

    fn copy_backup(&mut self, device: usize) -> Option<(Disk, Record)> {
        let (backup, record) = self.backups.get(&device)?;
        Some((backup.copy_to(self.world.allocate_directory()), record.clone()))
    }

    /// Starts a device and returns its index. `future_user` is for one that is not linked yet.
    fn add_device(
        &mut self,
        future_user: Option<Id>,
        create: impl FnOnce(&Path, Network, Environment) -> Result<Engine, Error>,
    ) -> Result<usize, Violation> {
        let (index, rng_seed) = (self.records.len(), self.world.network.rng.random());
        let (disk, settings) =
            (Disk::mount(self.world.allocate_directory()), Settings::new(self.limits));
        let environment = settings.build_environment(StdRng::seed_from_u64(rng_seed));
        let mut engine =
            create(disk.directory(), self.world.operator.issue_network_file(), environment)?;
        let identity = engine.get_identity()?;
        let key = find_device_key(StdRng::seed_from_u64(rng_seed), Id(identity.device_id.0));
        let (Some(key), Some(user)) =
            (key, identity.user_id.map(|user| Id(user.0)).or(future_user))
        else {
            return Err(
                Promise::Soundness.report("the model cannot derive the identity of a new device")
            );
        };
        let author = Author { user, device: key.id };
        self.world.trace.print(self.get_time(), || format!("  device {index} is {author:?}"));
        self.history.add_device(key);
        self.records.push(Record::new(author, future_user.is_none()));
        self.world.add_device(DeviceNode::new(index, disk, Some(engine), settings));
        Ok(index)
    }
}

/// An engine does not reveal its seed, but draws it from `rng`, after at most a recovery key.
fn find_device_key(mut rng: StdRng, id: Id) -> Option<DeviceKey> {
    (0..2).find_map(|_| {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        DeviceKey::from_seed(&seed).filter(|key| key.id == id)
    })
}
