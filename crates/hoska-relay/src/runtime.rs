//! Runs a relay on sockets and a disk.

use crate::RelayConfig;
use crate::files::FileError;

/// The reason why a relay did not start, or stopped without being asked to.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The key file or the directory file cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
}

/// Runs a relay until `shutdown` completes. The relay starts its own threads.
pub async fn serve(
    config: RelayConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), ServeError> {
    crate::files::read_key(&config.key_file)?;
    shutdown.await;
    Ok(())
}
