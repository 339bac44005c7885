//! Exchanges newer directories with relays.

use hoska_wire::directory_transfer::Assembly;
use hoska_wire::frame::DeviceFrame;

use super::Client;
use crate::store::SyncStore;
use hoska_base::Error;

impl Client {
    /// Requests the next page of each newer directory, and adopts those that are complete.
    pub(super) fn update_directory(&mut self, store: &mut impl SyncStore) -> Result<(), Error> {
        for (connection, page) in std::mem::take(&mut self.directory_pages) {
            let (network, Some(link)) = (store.get_network(), self.links.get_mut(connection))
            else {
                continue;
            };
            if page.get_version() <= network.directory.get_version() {
                link.directory_assembler = Default::default();
                continue;
            }
            match link.directory_assembler.add_page(page, &network.directory, &network.operator_key)
            {
                Assembly::Complete(directory) => self.directories.push(directory),
                Assembly::Request(index) => link.send(&DeviceFrame::DirectoryRequest(index)),
                Assembly::Pending | Assembly::Invalid => {}
            }
        }
        while let Some(directory) = self.directories.last() {
            if store.update_directory(directory.clone())? {
                self.links.adopt_directory(store.get_network());
                self.reconciler.set_directory(self.links.directory().clone());
                self.history.invalidate_outages();
            }
            self.directories.pop();
        }
        Ok(())
    }

    pub(super) fn answer_directory_requests(&mut self, store: &impl SyncStore) {
        for (connection, first_index) in self.directory_requests.drain(..) {
            if let Some(link) = self.links.get_mut(connection) {
                let page = store.get_network().directory.build_remainder(first_index);
                link.send(&DeviceFrame::Directory(page));
            }
        }
    }
}
