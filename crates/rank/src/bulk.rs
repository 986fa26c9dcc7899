//! Long payloads on a direct connection (journal/bulk-messages.md).

use crate::runtime::Runtime;

/// So much is sent before any of it is logged. More would have left the cache by then.
const AHEAD_OF_LOG: usize = 1 << 20;

impl Runtime {
    /// Sends records of `size` bytes, and logs them while their receiver is at work on them.
    pub fn write_bulk(&mut self, log: usize, connection: usize, [mut header, mut payload]: [&[u8]; 2], size: usize) {
        while !payload.is_empty() {
            let (start, mut sent, mut refused) = (self.ports.logs.all[log].offset, 0, None);
            for piece in payload.chunks(size).take(AHEAD_OF_LOG / size) {
                let (before, header) = if sent == 0 { (0, header) } else { (header.len() + sent, &[][..]) };
                if !self.direct.send(&self.link.arena, connection, start + before as u64, [header, piece]) {
                    refused = Some(piece);
                    break;
                }
                sent += piece.len();
            }
            if sent > 0 {
                self.log_piece(log, Some(connection), [std::mem::take(&mut header), &payload[..sent]]);
            }
            if let Some(piece) = refused {
                self.log_piece(log, None, [std::mem::take(&mut header), piece]);
            }
            payload = &payload[sent + refused.map_or(0, <[u8]>::len)..];
        }
    }
}
