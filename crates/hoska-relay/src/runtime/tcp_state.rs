//! What the kernel knows about the sending side of a TCP connection.

use std::time::Duration;

use mio::net::TcpStream;

#[derive(Clone, Copy, Debug)]
pub(super) struct TcpState {
    /// The bytes that the peer has acknowledged since the connection began.
    pub acknowledged_length: u64,
    /// An upper bound of the bytes that are written and not acknowledged.
    pub outstanding_length: u64,
    /// Without those that the peer has reported as duplicates, so it can decrease.
    pub retransmission_count: u32,
    /// A retransmission or a probe of a closed receive window is unanswered.
    pub is_stalled: bool,
    pub segment_length: usize,
    pub min_round_trip: Duration,
    /// The kernel's moving average.
    pub round_trip: Duration,
}

impl TcpState {
    /// Reads `TCP_INFO`, which neither rustix nor socket2 wraps. Needs Linux 4.19: before it,
    /// `tcpi_dsack_dups` is missing, and spurious retransmissions would count as congestion.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    pub fn read(socket: &TcpStream) -> Option<Self> {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, value) = (libc::IPPROTO_TCP, (&raw mut info).cast());
            (libc::getsockopt(descriptor, level, libc::TCP_INFO, value, &mut length), info)
        };
        let is_complete = length as usize > std::mem::offset_of!(libc::tcp_info, tcpi_dsack_dups);
        (status == 0 && is_complete).then(|| Self {
            acknowledged_length: info.tcpi_bytes_acked,
            outstanding_length: u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss)
                + u64::from(info.tcpi_notsent_bytes),
            retransmission_count: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
            is_stalled: info.tcpi_retransmits > 0
                || (info.tcpi_backoff > 0 && info.tcpi_notsent_bytes > 0),
            segment_length: info.tcpi_snd_mss as usize,
            min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn read(_socket: &TcpStream) -> Option<Self> {
        None
    }
}
